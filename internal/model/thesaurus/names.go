package thesaurus

import (
	"errors"
	"net/url"
	"strconv"
	"strings"
)

// maxName bounds an IRI, since a short prefix or entity may stand for it any number of times.
const maxName = 512

var errLongName = errors.New("an IRI or an entity is longer than " + strconv.Itoa(maxName) + " bytes")

// resolve returns the IRI that a reference means. Nothing is ever fetched: IRIs are only names.
func resolve(base *url.URL, reference string) string {
	if base != nil {
		if u, err := url.Parse(reference); err == nil && !u.IsAbs() {
			if strings.HasSuffix(reference, "#") { // as a namespace does, which the library would drop
				return base.ResolveReference(u).String() + "#"
			}
			return base.ResolveReference(u).String()
		}
	}
	return reference
}

// rebase returns the base that a declaration sets.
func rebase(base *url.URL, reference string) (*url.URL, error) {
	if reference = resolve(base, reference); len(reference) > maxName {
		return nil, errLongName
	}
	return url.Parse(reference)
}

// blanks makes names for nodes that have none. No other name has a space.
type blanks int

func (b *blanks) next() string {
	*b++
	return " " + strconv.Itoa(int(*b))
}
