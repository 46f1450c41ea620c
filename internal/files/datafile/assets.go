package datafile

import (
	"net/url"
	"strings"
)

// appendAssets gives a row that has no assets one for each column that is a web address, which also stays a property.
func (c *converter) appendAssets(b []byte) []byte {
	if c.layout.exported || c.item.members.get("assets").name != "" {
		return b
	}
	start := len(b)
	for _, f := range c.item.columns {
		if isWebAddress(f.text) && f.name != "" && f.name != c.layout.id {
			if len(b) == start {
				b = append(b, `,"assets":{`...)
			}
			b = append(appendString(append(appendString(b, f.name), `:{"href":`...), f.text), "},"...)
		}
	}
	if len(b) > start {
		b[len(b)-1] = '}'
	}
	return b
}

// isWebAddress does not hold for a list of them, nor for one with a password.
func isWebAddress(text string) bool {
	if !strings.HasPrefix(text, "http://") && !strings.HasPrefix(text, "https://") || strings.ContainsAny(text, " |") || strings.Count(text, "://") > 1 {
		return false
	}
	u, err := url.Parse(text)
	return err == nil && u.Host != "" && u.User == nil && !strings.ContainsAny(u.Host, "[]")
}
