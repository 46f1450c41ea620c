package core

import (
	"cmp"
	"strings"
)

// briefProblem is what other members are told of why the node does not answer. It leaves out the remedy, and any error
// of the system, which may name a file.
func (m *Member) briefProblem() string {
	err := m.Reads()
	if err == nil {
		return ""
	}
	text := cmp.Or(m.Witness.Status().Problem, err.Error())
	text, _, _ = strings.Cut(strings.TrimPrefix(strings.TrimPrefix(text, "recovering: "), "starting: "), ". ")
	text, _, _ = strings.Cut(text, "; ")
	text, _, _ = strings.Cut(text, ": ")
	return text
}
