package suggest

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// What it costs to get from a word to what was typed. They follow how often people make each slip.
const (
	wrongLetter   = 10 // or one too many
	missingLetter = 8
	wrongVowel    = 8
	swapped       = 7
	doubled       = 5 // or not doubled
	atTheStart    = 4 // more, for a slip in the first letter
	unfinished    = 6

	// oneSlip is the most that any one costs. No more is allowed within the first earlyLetters, which spares a walk most of a dictionary.
	oneSlip, earlyLetters = wrongLetter + atTheStart, 3
	far                   = 1 << 20
)

const vowels = "aeiouy"

// Matcher tells how far words are from a typed one. It keeps its work on the start that a word shares with the last, so it
// is quickest for words in order. It belongs to one goroutine.
type Matcher struct {
	typed      []rune
	limit      int
	unfinished bool
	// likely are the letters that can cost less than any other.
	likely []rune

	word []rune
	// rows has one for each start of word. Its entry j is the cost of that start if the first j letters were typed for it.
	rows []row
}

type row struct {
	costs [MaxLetters + 1]int32
	// begun is the least cost of all that was typed, for this start or a shorter one.
	begun int32
	alive bool // some word with this start may match
}

// NewMatcher returns one for a valid word.
func NewMatcher(t Typed) *Matcher {
	m := &Matcher{typed: []rune(t.Word), unfinished: t.Unfinished, rows: make([]row, 1, 2*MaxLetters)}
	switch n := len(m.typed); {
	case n < 3 || !strings.ContainsFunc(t.Word, unicode.IsLetter): // another number is no correction
	case n < 5:
		m.limit = oneSlip
	case n < 9:
		m.limit = 2 * wrongLetter
	default:
		m.limit = 2*wrongLetter + doubled
	}
	m.likely = slices.Compact(slices.Sorted(slices.Values(append([]rune(vowels), m.typed...))))
	first := &m.rows[0]
	first.begun, first.alive = far, true
	for j := range m.typed {
		first.costs[j+1] = first.costs[j] + m.added(j)
	}
	return m
}

// added is the cost of typed letter j if the word lacks it.
func (m *Matcher) added(j int) int32 {
	switch {
	case j == 0:
		return wrongLetter + atTheStart
	case m.typed[j] == m.typed[j-1]:
		return doubled
	}
	return wrongLetter
}

func isVowel(c rune) bool { return c < utf8.RuneSelf && strings.IndexByte(vowels, byte(c)) >= 0 }

// push adds a letter to the first i of the word, and reports whether a word that starts so may match.
func (m *Matcher) push(i int, c rune) bool {
	m.word, m.rows = append(m.word[:i], c), append(m.rows[:i+1], row{})
	above, r := &m.rows[i], &m.rows[i+1]
	missing, start, vowel := int32(missingLetter), int32(0), isVowel(c)
	if i == 0 {
		missing, start = missingLetter+atTheStart, atTheStart
	} else if c == m.word[i-1] {
		missing = doubled
	}
	r.costs[0] = above.costs[0] + missing
	least := r.costs[0]
	for j, t := range m.typed {
		cost := above.costs[j]
		if t != c && vowel && isVowel(t) {
			cost += wrongVowel + start
		} else if t != c {
			cost += wrongLetter + start
		}
		cost = min(cost, above.costs[j+1]+missing, r.costs[j]+m.added(j))
		if i > 0 && j > 0 && c == m.typed[j-1] && t == m.word[i-1] {
			cost = min(cost, m.rows[i-1].costs[j-1]+swapped)
		}
		if j > 0 && t == c { // the next letter may complete a swap
			least = min(least, above.costs[j-1]+swapped)
		}
		r.costs[j+1], least = cost, min(least, cost)
	}
	r.begun = above.begun
	if cost := r.costs[len(m.typed)]; m.unfinished && (cost == 0 || cost <= wrongLetter && m.limit > oneSlip) {
		r.begun = min(r.begun, cost)
	}
	r.alive = r.begun < far || int(least) <= m.limit && (i >= earlyLetters || least <= oneSlip)
	return r.alive
}

// Cost returns how unlikely it is that a word was meant, which is 0 for the typed one, and whether it may have been.
func (m *Matcher) Cost(word string) (cost int, ok bool) {
	i := 0
	for _, c := range word {
		switch {
		case i == len(m.word) || m.word[i] != c:
			m.push(i, c)
		case !m.rows[i+1].alive:
		default:
			i++
			continue
		}
		if i++; !m.rows[i].alive || i > MaxLetters {
			m.word, m.rows[i].alive = m.word[:i], false
			return 0, false
		}
	}
	m.word = m.word[:i]
	if cost = int(m.rows[i].costs[len(m.typed)]); cost > m.limit {
		cost = far
	}
	cost = min(cost, int(m.rows[i].begun)+unfinished)
	return cost, cost < far && i > 0
}

// Skip returns a text before which no later word matches, or "" if the next one may. It follows a call of Cost.
func (m *Matcher) Skip() string {
	last := len(m.word) - 1
	if last < 0 || m.rows[last+1].alive {
		return ""
	}
	failed, letters := m.word[last], m.likely
	if last > 0 && !slices.Contains(letters, m.word[last-1]) { // it may be doubled
		letters = slices.Sorted(slices.Values(append(slices.Clone(letters), m.word[last-1])))
	}
	next := string(m.word[:last]) + "\xff"
	for _, c := range letters {
		if c > failed && last < MaxLetters && m.push(last, c) {
			next = string(m.word)
			break
		}
	}
	m.word = m.word[:last]
	return next
}

// Mendings returns what a word would be without an early slip of a kind that has few cures: a letter too many, two swapped, or one not doubled.
func Mendings(word string) (mended []string) {
	const early = 5
	w := []rune(word)
	for i := 0; i < early && i+1 < len(w); i++ {
		mended = append(mended, string(w[:i])+string(w[i+1:]), string(w[:i])+string(w[i+1])+string(w[i])+string(w[i+2:]), string(w[:i+1])+string(w[i:]))
	}
	return mended
}
