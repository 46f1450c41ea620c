package changes

// Overtaken returns the place of a reader whose window ended at p, and whose archive was written to before its last page.
// That window has left out the records which those writes replaced, so the reader lacks them even as they were at p, and
// the archive must be asked again. An empty open window says so, since no release rules out an archive that has one open.
func Overtaken(p Point) Place { return Place{p, &Open{End: p}} }

func (p Place) isOvertaken() bool {
	return p.Open != nil && p.Open.End.Seq == p.Seq && p.Open.End.Lapsed == p.Lapsed
}

// Onward returns the place from which the next page is read.
func (p Place) Onward() Place {
	if p.isOvertaken() {
		p.Open = nil
	}
	return p
}

// OvertakenPlaces counts those of the OpenWindows that are Overtaken.
func (c *Cursor) OvertakenPlaces() (n int) {
	for _, p := range c.Places {
		if p.isOvertaken() {
			n++
		}
	}
	return n
}
