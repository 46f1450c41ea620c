package schema

// FromStart is the cursor of /changes to which every record is new.
const FromStart = "start"

// Deleted names a record that is gone, or no longer matches.
type Deleted struct {
	Collection string `json:"collection"`
	ID         string `json:"id"`
}

// Forgotten is the 410 of /changes.
type Forgotten struct {
	Code        string   `json:"code"`
	Description string   `json:"description"`
	Archives    []string `json:"archives"`
	// Cursor goes on without the changes that those archives have forgotten. The others keep their places.
	Cursor string `json:"resume_cursor"`
}

func (f *Forgotten) Error() string { return f.Description }
