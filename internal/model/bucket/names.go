package bucket

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/model/property"
)

// NamesIn yields the keys of a stored body under a grouping by Names. Each is a property's types, a space and its name.
func NamesIn(r *property.Reader, body []byte, yield func(Key)) {
	types := r.Types(body)
	for _, name := range slices.Sorted(maps.Keys(types)) {
		yield(Key{Text: strconv.Itoa(int(types[name])) + " " + name})
	}
}

// Property reads a key of NamesIn. One that is malformed has no types.
func (k Key) Property() (name string, _ property.Type) {
	number, name, _ := strings.Cut(k.Text, " ")
	types, err := strconv.ParseUint(number, 10, 16)
	if err != nil {
		return k.Text, 0
	}
	return name, property.Type(types)
}
