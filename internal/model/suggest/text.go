package suggest

import (
	"regexp"
	"slices"
	"unicode/utf8"

	"tidewater/internal/model/words"
)

// Text is what somebody has typed, and its last few words that can be looked up.
type Text struct {
	Typed []Typed

	text   string
	places [][]int // where each of those begins and ends
}

// spelling takes in any star, since a prefix is no slip.
var spelling = regexp.MustCompile(`[\pL\pN][\pL\pN\pM'’]*\*?`)

// ReadText finds the words of a text. The last is unfinished if nothing follows it.
func ReadText(text string) *Text {
	t := &Text{text: text}
	for _, place := range spelling.FindAllStringIndex(text, -1) {
		spelt := text[place[0]:place[1]]
		folded := words.Split(spelt)
		if len(folded) == 1 && isWord(folded[0]) && utf8.RuneCountInString(folded[0]) > 1 && spelt[len(spelt)-1] != '*' && spelt != "AND" && spelt != "OR" && spelt != "NOT" {
			t.Typed, t.places = append(t.Typed, Typed{folded[0], place[1] == len(text)}), append(t.places, place)
		}
	}
	early := max(len(t.Typed)-MaxWords, 0)
	t.Typed, t.places = t.Typed[early:], t.places[early:]
	return t
}

// Suggestions returns whole texts, the likeliest first. They differ in the last word that is unfinished or unlikely, or else in
// the last of all. Any other that no record has is corrected alike in each. A word that stays is spelt as it was typed.
func (t *Text) Suggestions(found Found) (texts []string) {
	chosen, varied := make([]string, len(t.Typed)), -1
	for i, typed := range t.Typed {
		chosen[i] = typed.Word
		ranked := found[i].Ranked()
		if len(ranked) == 0 {
			continue
		}
		if _, known := found[i][typed.Word]; !known {
			chosen[i] = ranked[0].Word
		}
		if ranked[0].Word != typed.Word || typed.Unfinished || varied < 0 && i == len(t.Typed)-1 {
			varied = i
		}
	}
	if varied < 0 {
		return nil
	}
	for _, c := range found[varied].Ranked()[:min(len(found[varied]), Most)] {
		text := t.text
		chosen[varied] = c.Word
		for i, place := range slices.Backward(t.places) {
			if chosen[i] != t.Typed[i].Word {
				text = text[:place[0]] + chosen[i] + text[place[1]:]
			}
		}
		texts = append(texts, text)
	}
	return texts
}
