package words

import (
	"slices"
	"testing"
)

// Squared and circled letters count as spaces, and an iota below a vowel as a letter. This is expected to fail.
func TestKnownFormsOfLettersThatAreMissed(t *testing.T) {
	for form, typed := range map[string]string{"20㎞": "20km", "ⓞⓘⓛ": "oil", "θαλάσσῃ": "θαλασση"} {
		if slices.Equal(Split(form), Split(typed)) {
			t.Errorf("this known bug no longer shows for %s: make it an ordinary test", form)
		}
	}
}
