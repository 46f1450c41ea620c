package datafile

import "slices"

// Outline is what a comparison with stored records must know of how a file is read.
type Outline struct {
	// IsTable is set unless the file is JSON. Columns are then its names.
	IsTable bool
	Columns []string
	// IsSavedCopy is set for a file that a sync has written.
	IsSavedCopy bool
	// IDColumn may be empty. IDNamed says that a flag has named it, so every row needs one.
	IDColumn string
	IDNamed  bool
	// IDPrefix and Sheet are those of the Options.
	IDPrefix, Sheet string
	// HasPosition says that some columns give one.
	HasPosition bool
	// MayHaveCollections is set unless no row has one.
	MayHaveCollections bool
}

// FirstLines is how many lines of a table have a say in which of its columns are used.
const FirstLines = headerRows + sampleRows

func (im *File) outline(s *sample) Outline {
	l := &im.layout
	o := Outline{
		IsSavedCopy: s.hasMember(savedMember), IDColumn: l.id, IDNamed: l.idNamed, IDPrefix: im.options.IDPrefix, Sheet: im.options.Sheet,
		HasPosition: l.position.String() != "",
	}
	if t, isTable := im.format.(*table); isTable {
		o.IsTable, o.Columns = true, t.names
	}
	o.MayHaveCollections = !o.IsSavedCopy && (s.cut && !o.IsTable || s.served > 0 || slices.Contains(s.names, "collection") || s.hasMember("collection"))
	return o
}
