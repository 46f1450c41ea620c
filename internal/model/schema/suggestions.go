package schema

// Suggestions is the reply to GET /suggest.
type Suggestions struct {
	Suggestions []Suggestion `json:"suggestions"`
	// Asked counts the archives that were. Missing has the reason for each of those that did not answer.
	Asked   int               `json:"asked"`
	Missing map[string]string `json:"missing"`
}

// Suggestion is the whole of a typed text, completed or corrected.
type Suggestion struct {
	Text string `json:"text"`
}
