package words

import (
	"math/rand/v2"
	"strings"
	"testing"
	"unicode"
)

func checkRoles(t *testing.T, text string) {
	t.Helper()
	got, ok := appendByRoles(nil, 0, text)
	if want := appendSegments(nil, 0, appendFolded(nil, text)); ok && string(got) != string(want) {
		t.Fatalf("%+q gives %+q by roles, and %+q by the rules", text, got, want)
	}
}

func TestACharacterPlaysItsRoleBesideAnyOther(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	others := []string{"", "a", "1", ".", "漢", "カ", "ひ", "가", "ᄀ", "ก", "א", "क", "ि", "\u0301"}
	var byRole [stacking + 1][]rune
	for r := range rune(len(seen)) {
		role := characterFor(r).role
		byRole[role] = append(byRole[role], r)
		for i, other := range others {
			checkRoles(t, other+string(r)+others[(i+int(r))%len(others)])
		}
	}
	for range 100_000 {
		var text []rune
		for range 1 + dice.IntN(6) {
			from := byRole[1+dice.IntN(int(stacking))]
			text = append(text, from[dice.IntN(len(from))])
		}
		checkRoles(t, string(text))
	}
	for _, text := range []string{"érosion,", "прибой", "παλίρροια", "海岸線の調査", "해안선", "ชายฝั่ง", "समुद्री", "الساحل"} {
		if _, ok := appendByRoles(nil, 0, text); !ok {
			t.Errorf("%s needs the rules", text)
		}
	}
}

func FuzzSimpleTextIsFoldedAlikeInBlocksAndInBytes(f *testing.F) {
	f.Add("The 5,000-gallon tank @ [Kaktovik] {AK}/Z:  empty.   It's `x` \x7f\x00 érosion", true)
	f.Add("  "+strings.Repeat("Ab9. ", 40)+"'", false)
	f.Fuzz(func(t *testing.T, text string, inWord bool) {
		for from := range min(len(text), 80) {
			want, keep := make([]byte, len(text)), map[bool]int{true: 1}[inWord]
			read, written := foldBytes(want, text[from:], keep)
			if got, n := appendSimple(nil, text[from:], inWord); n != read || string(got) != string(want[:written]) {
				t.Fatalf("%q gives %q of %d bytes, want %q of %d", text[from:], got, n, want[:written], read)
			}
		}
	})
}

// Such a letter is U+0B5D, which is folded to another and a nukta. A mark after it may belong before that one.
func TestMarksKeepTheirOrderAfterALetterThatEndsInOne(t *testing.T) {
	var letters, marks []string
	for r := range rune(len(seen)) {
		if c := characterFor(r); c.role == stacking {
			marks = append(marks, string(r))
		} else if unicode.IsLetter(r) && strings.ContainsFunc(c.folded, unicode.IsMark) {
			letters = append(letters, string(r))
		}
	}
	for _, letter := range letters {
		for _, mark := range marks {
			checkRoles(t, "a"+letter+mark)
		}
	}
}
