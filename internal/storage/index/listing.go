package index

// IDs implements Source.
func (s *Segment) IDs(deleted Bitmap, yield func(id []byte)) (err error) {
	defer guard(&err, trapFaults())
	r := s.scanner()
	for leaf := range leaves(s.layout.Docs) {
		r.liveDocs(leaf, deleted, func(rows *leafRows, doc uint32) {
			yield(rows.id(doc))
		})
	}
	return nil
}

func (s *reader) liveDocs(leaf uint32, deleted Bitmap, yield func(rows *leafRows, doc uint32)) {
	rows := s.rowsOf(leaf)
	for m := docsOfLeaf(s.layout.Docs, leaf) &^ deleted.mask(leaf); m != 0; m &= m - 1 {
		yield(&rows, firstDoc(leaf, m))
	}
}
