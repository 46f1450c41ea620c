package store

// GetAll yields, in no order, the stored JSON of each op's id that has a record, with the op's index.
// A body is valid only during the call, and counts only if GetAll returns no error.
func (snap *Snapshot) GetAll(ops []Op, yield func(i int, body []byte)) error {
	ids := sightingOf(ops)
	if err := ids.moveTo(snap); err != nil {
		return err
	}
	indexes := map[int][]int{}
	for i, at := range ids.places {
		if at.live {
			indexes[at.part] = append(indexes[at.part], i)
		}
	}
	for part, docs := range ids.byPart() {
		if err := snap.parts[part].Source.Bodies(docs, func(j int, body []byte) { yield(indexes[part][j], body) }); err != nil {
			return err
		}
	}
	return snap.getShelved(ids.places, ops, yield)
}
