package query

// Verdict is what a summary proves about the records that it stands for.
type Verdict uint8

// Doubt is the zero value, so a forgotten case costs an ask and loses no answer.
const (
	Maybe  Verdict = iota // nothing is proved
	Never                 // no record can match
	Always                // every record matches
)

// And is the verdict on both conditions holding.
func (v Verdict) And(o Verdict) Verdict {
	switch {
	case v == Never || o == Never:
		return Never
	case v == Always && o == Always:
		return Always
	}
	return Maybe
}

// Or is the verdict on either condition holding.
func (v Verdict) Or(o Verdict) Verdict { return v.Not().And(o.Not()).Not() }

// Not is the verdict on the condition failing.
func (v Verdict) Not() Verdict {
	switch v {
	case Never:
		return Always
	case Always:
		return Never
	default:
		return Maybe
	}
}
