package api

import (
	"cmp"
	"strings"

	"tidewater/internal/node"
)

// provider is a STAC Provider.
type provider struct {
	Name        string   `json:"name"`
	Description string   `json:"description,omitzero"`
	Roles       []string `json:"roles"`
}

// providersOf lists whom an archive credits, and then the archive itself if it gives a contact.
func providersOf(m node.Member) (list []provider) {
	if m.About.Credit != "" {
		list = append(list, provider{Name: m.About.Credit, Roles: []string{"producer", "licensor"}})
	}
	if m.About.Contact != "" {
		list = append(list, provider{cmp.Or(m.About.Title, m.Archive), "Contact: " + literal(m.About.Contact), []string{"host"}})
	}
	return list
}

// literal escapes what would make links, images or HTML of plain text in a STAC description, which clients read as CommonMark.
var literal = strings.NewReplacer(`\`, `\\`, "<", `\<`, "[", `\[`).Replace
