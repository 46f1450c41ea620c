package corpus

import (
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
)

// Times are seconds since 1970.
const (
	Day  = 24 * 60 * 60
	year = 36525 * Day / 100
	// Present is 2027-01-01, where the loaded records of live archives end.
	Present = 1798761600
)

// Reach says how an archive's records are spread.
type Reach uint8

// The reaches.
const (
	Local     Reach = iota // four neighbouring bays
	Regional               // forty bays of one coast, and ten elsewhere
	Worldwide              // sixty bays of one coast, and five hundred elsewhere
	Roaming                // a ship that moves on to the next bay every ten days
)

// standardReaches are the weights of the reaches.
var standardReaches = []float64{Local: 62, Regional: 26, Worldwide: 8, Roaming: 4}

// Archive describes one member's records.
type Archive struct {
	Size  int64 // the loaded records have the indexes below this
	Reach Reach
	Live  bool // still taking writes
	Home  int  // index of its main bay

	dice        Dice // unused; those of its records have two more keys
	from, to    int64
	holdings    []holding
	lottery     Lottery // of holdings
	shuffled    bool    // indexes are in no order of time, as in an export sorted by something else
	datesOnly   bool    // so that many records tie
	patchShare  float64 // of its records are polygons
	instruments [4]uint8
	idPrefix    string // empty for ids that look random
	idKey       uint64

	// The rest is of the Field corpus alone.
	subjects                  []int // the main one first
	stations                  []holding
	misplaceRate, misdateRate float64
}

// A holding is what an archive keeps about one bay.
type holding struct {
	bay      int
	from, to int64
}

// standingHoldings of an archive span its whole life. The others are campaigns of a few years.
const standingHoldings = 4

// chesapeakeArchives are live and at home there whatever the seed, so that a small demo has matches.
const chesapeakeArchives = 3

func (c *Corpus) newArchive(number int, size int64) Archive {
	d, reaches := NewDice(c.Seed, uint64(number)), standardReaches
	if c.field {
		reaches = fieldReaches
	}
	a := Archive{
		Size: size, Reach: Reach(NewLottery(reaches).Draw(&d)), Live: d.Chance(0.75), Home: c.busyBay(&d),
		from: Present - 7*year - int64(d.Below(40*year)), to: Present,
		shuffled: d.Chance(0.2), datesOnly: d.Chance(0.15), patchShare: 0.04, idKey: d.Uint64(),
		dice: NewDice(c.Seed, uint64(number)),
	}
	if number < chesapeakeArchives {
		// The first is worldwide, so that a corpus of one archive is more than one harbor.
		a.Reach, a.Live, a.Home = Worldwide-Reach(number), true, c.Chesapeake()
	}
	if !a.Live {
		a.to = a.from + year + int64(d.Below(int(Present-a.from-year)))
	}
	if d.Chance(0.15) {
		a.patchShare = 0.6 // an archive of images
	}
	for i := range a.instruments {
		a.instruments[i] = uint8(d.Float() * d.Float() * float64(len(Instruments)))
	}
	switch style := d.Float(); {
	case style < 0.1:
		a.idPrefix = "r-" // the same ids as other archives
	case style < 0.7:
		a.idPrefix = Word(1000+number).String() + "-"
	}
	c.chooseBays(&a, &d)
	if c.field {
		a.addHabits(&d)
		c.addStations(&a, &d)
	}
	return a
}

// chooseBays chooses the archive's bays.
func (c *Corpus) chooseBays(a *Archive, d *Dice) {
	spread := [...]struct {
		near, far   int
		reach, skew float64
	}{Local: {4, 0, 3, 1.5}, Regional: {40, 10, 25, 1.5}, Worldwide: {60, 500, 60, 1.2}, Roaming: {1, 0, 0, 1}}[a.Reach]
	rng := rand.New(d)
	weights := make([]float64, spread.near+spread.far)
	for i := range weights {
		h := holding{a.Home, a.from, a.to}
		if i >= spread.near {
			h.bay = c.busyBay(d)
		} else if i > 0 {
			h.bay = (a.Home + int(rng.NormFloat64()*spread.reach) + len(c.Bays)) % len(c.Bays)
		}
		if i >= standingHoldings {
			h.from += int64(d.Below(int(a.to - a.from)))
			h.to = min(a.to, h.from+int64((0.1+4*rng.ExpFloat64())*year))
		}
		a.holdings = append(a.holdings, h)
		weights[i] = math.Pow(float64(i+1), -spread.skew)
	}
	a.lottery = NewLottery(weights)
}

// DatesOnly reports whether the records have no time of day.
func (a *Archive) DatesOnly() bool { return a.datesOnly }

// RandomIDs reports whether the ids look random, and are not serial.
func (a *Archive) RandomIDs() bool { return a.idPrefix == "" }

// AppendID appends the id of the record at an index.
func (a *Archive) AppendID(dst []byte, index uint64) []byte {
	if a.idPrefix == "" {
		return strconv.AppendUint(dst, scramble(index^a.idKey), 16)
	}
	return strconv.AppendUint(append(dst, a.idPrefix...), index, 10)
}

// ID returns the id of the record at an index.
func (a *Archive) ID(index uint64) string { return string(a.AppendID(nil, index)) }

// Index is the inverse of ID. It says nothing of whether that record was ever written.
func (a *Archive) Index(id string) (index uint64, ok bool) {
	if a.idPrefix == "" {
		index, _ = strconv.ParseUint(id, 16, 64)
		index = unscramble(index) ^ a.idKey
	} else {
		index, _ = strconv.ParseUint(strings.TrimPrefix(id, a.idPrefix), 10, 64)
	}
	return index, a.ID(index) == id
}
