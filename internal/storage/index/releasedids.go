package index

import (
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

// ReleasedIDs yields the ids of the live docs that have one visibility, and whose embargo ends after one time and by another.
func (p Part) ReleasedIDs(visibility property.Audience, after, through record.Time, yield func(id []byte)) error {
	var docs docSet
	err := p.Source.eachRestricted(func(a property.Access, restricted ...uint32) {
		if a.Visibility == visibility && after < a.Embargo && a.Embargo <= through {
			for _, doc := range restricted {
				docs.add(doc)
			}
		}
	})
	if err != nil || docs == nil {
		return err
	}
	docs = append(docs, make(docSet, max(int(leaves(uint32(p.Source.Len())))-len(docs), 0))...)
	return p.Source.IDs(p.only(func(leaf uint32) uint64 { return docs[leaf] }).Deleted, yield)
}
