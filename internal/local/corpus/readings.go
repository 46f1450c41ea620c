package corpus

import (
	"fmt"
	"math"
	"time"
)

// Absent stands for a reading that a record lacks.
const Absent = math.MinInt64

// Kinds are the values of the property kind.
var Kinds = []string{"Wreck", "wreck", "Oil spill", "Sheen", "Quarry blast", "Earthquake", "Stranding", "O'Neil buoy", "50% cover", "Érosion"}

// Readings are the further properties of a record of the Measured corpus. Each may be Absent.
type Readings struct {
	Mag     int64 // in tenths
	Depth   int64
	Kind    int64 // in Kinds
	Checked int64 // seconds since 1970
}

// fillReadings has dice of its own, so the rest of a record is as in the Field corpus.
// Each archive lacks some of the properties, and has its own range of the others.
func (c *Corpus) fillReadings(r *Record) {
	const salt = 0xf117e5
	archive, d := NewDice(c.Seed, salt, uint64(r.Archive)), NewDice(c.Seed, salt, uint64(r.Archive), r.Index, uint64(r.Stamp))
	reading := func(share float64, value int64) int64 {
		if kept, present := archive.Chance(share), d.Chance(0.9); !kept || !present {
			return Absent
		}
		return value
	}
	r.Readings = &Readings{
		Mag:     reading(0.5, int64(min(-10*math.Log10(1-d.Float()), float64(20+archive.Below(40))))-5),
		Depth:   reading(0.6, int64(d.Below(10<<archive.Below(10)))),
		Kind:    reading(0.7, int64((archive.Below(len(Kinds))+d.Below(1+d.Below(4)))%len(Kinds))),
		Checked: reading(0.3, min(max(r.End, 0), Present)+int64(d.Below(400*Day))),
	}
}

// appendJSON appends members of an object, each led by a comma.
func (r *Readings) appendJSON(dst []byte) []byte {
	if r.Mag != Absent {
		dst = fmt.Appendf(dst, `,"mag":%v`, float64(r.Mag)/10)
	}
	if r.Depth != Absent {
		dst = fmt.Appendf(dst, `,"depth":%d`, r.Depth)
	} else if r.Kind != Absent {
		dst = append(dst, `,"depth":null`...)
	}
	if r.Kind != Absent {
		dst = fmt.Appendf(dst, `,"kind":"%s"`, Kinds[r.Kind])
	}
	if r.Checked != Absent {
		dst = fmt.Appendf(dst, `,"checked":"%s"`, time.Unix(r.Checked, 0).In(time.FixedZone("", -5*3600)).Format(time.RFC3339))
	}
	return dst
}
