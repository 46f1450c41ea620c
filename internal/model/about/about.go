// Package about holds what an archive's operator says about it.
package about

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"tidewater/internal/base/wire"
)

// About describes an archive, in plain text. Any of it may be empty.
type About struct {
	Title       string `toml:"title" json:"title,omitzero"`
	Description string `toml:"description" json:"description,omitzero"`
	Contact     string `toml:"contact" json:"contact,omitzero"`
	License     string `toml:"license" json:"license,omitzero"` // an SPDX identifier, or "other"
	Credit      string `toml:"credit" json:"credit,omitzero"`
}

// MaxSize is more than the bytes that Append adds.
const MaxSize = 2 << 10

type field struct {
	tag  wire.Tag
	name string
	most int // bytes
	text *string
}

func (a *About) fields() [5]field {
	return [...]field{
		{1*wire.Field | wire.Blob, "title", 120, &a.Title},
		{2*wire.Field | wire.Blob, "description", 1000, &a.Description},
		{3*wire.Field | wire.Blob, "contact", 200, &a.Contact},
		{4*wire.Field | wire.Blob, "license", 64, &a.License},
		{5*wire.Field | wire.Blob, "credit", 300, &a.Credit},
	}
}

// spdx is the form that STAC requires of a license.
var spdx = regexp.MustCompile(`^[\w.+-]*$`)

func (f field) check(text string) error {
	hidden := func(c rune) bool { return unicode.IsControl(c) && (c != '\n' || f.name != "description") }
	switch {
	case len(text) > f.most:
		return fmt.Errorf("%s is %d bytes long, and may be at most %d", f.name, len(text), f.most)
	case !utf8.ValidString(text) || strings.ContainsFunc(text, hidden):
		return fmt.Errorf("%s must be plain text, with no tabs or other control characters; only description may have several lines", f.name)
	case f.name == "license" && !spdx.MatchString(text):
		return fmt.Errorf(`license = %q must be an SPDX identifier such as "CC-BY-4.0", or "other" with the terms in description`, text)
	}
	return nil
}

// CheckText reports the first text that is too long or is not plain.
func (a *About) CheckText() error {
	for _, f := range a.fields() {
		if err := f.check(*f.text); err != nil {
			return err
		}
	}
	return nil
}

// Append appends a, which has passed CheckText, for Parse. An empty one takes no bytes.
func (a *About) Append(dst []byte) []byte {
	for _, f := range a.fields() {
		if *f.text != "" {
			dst = wire.AppendBlob(dst, f.tag, *f.text)
		}
	}
	return dst
}

// Parse reads what another member signed. It leaves out any text that CheckText would refuse, and fields that it does not know.
func Parse(data []byte) (a About) {
	for in := wire.NewFields(data); in.Next(); {
		for _, f := range a.fields() {
			if in.Tag == f.tag && f.check(string(in.Blob())) == nil {
				*f.text = string(in.Blob())
			}
		}
	}
	return a
}
