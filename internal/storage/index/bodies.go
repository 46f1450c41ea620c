package index

// Bodies yields the stored JSON of each of docs, with its index among them. A body is valid only during the call.
func (s *Segment) Bodies(docs []uint32, yield func(i int, body []byte)) (err error) {
	r := beginReading()
	defer r.end()
	defer guard(&err, trapFaults())
	reader := r.of(s)
	var body []byte
	for i, doc := range docs {
		if i%aheadDocs == 0 && reader.pages.cold() {
			reader.warmBodies(docs[i:min(i+aheadDocs, len(docs))])
		}
		body = reader.appendBody(body[:0], doc)
		yield(i, body)
	}
	return nil
}

// aheadDocs is how many bodies are asked of the disk at a time.
const aheadDocs = 32

func (s *reader) warmBodies(docs []uint32) {
	for _, doc := range docs {
		s.warmEntries(doc>>leafBits, bitOf(doc))
	}
	for _, doc := range docs {
		s.warmRow(doc)
	}
}

// Bodies is like that of a Segment.
func (v *View) Bodies(docs []uint32, yield func(i int, body []byte)) error {
	for i, doc := range docs {
		yield(i, v.Record(doc).JSON)
	}
	return nil
}
