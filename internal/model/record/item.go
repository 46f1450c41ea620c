package record

import (
	"bytes"
	"net/url"
)

// STACVersion is the version of the Items that AppendItem makes.
const STACVersion = "1.1.0"

// AppendItem appends a stored body as a STAC Item, with any flaws mended. The
// archive's name and baseURL, which has no final slash, must need no escaping
// in JSON. A body from a peer must have passed ParseSent.
func AppendItem(dst, body []byte, archive, id, baseURL string) []byte {
	body = Mended(body)
	dst = appendAll(dst, `{"stac_version":"`+STACVersion+`","links":[{`)
	dst = appendAll(appendStoredDatetime(dst, body),
		`"rel":"self","type":"application/geo+json","href":"`, baseURL, "/collections/", archive, "/items/", EscapeID(id),
		`"},{"rel":"parent","type":"application/json","href":"`, baseURL, "/collections/", archive,
		`"},{"rel":"collection","type":"application/json","href":"`, baseURL, "/collections/", archive,
		`"},{"rel":"root","type":"application/json","href":"`, baseURL, `/"}`)
	// The archive comes last, where it wins even in a client that ignores the case of keys.
	return appendAll(appendRest(dst, body[:len(body)-1]), `,"collection":"`, archive, `"}`)
}

// appendRest ends the open list of links, and appends the members of the body.
func appendRest(dst, body []byte) []byte {
	if rest, ok := bytes.CutPrefix(body, []byte(fullBody)); ok {
		if rest[0] != ']' {
			dst = append(dst, ',')
		}
		return append(dst, rest...)
	}
	dst = append(dst, `],"assets":{},`...)
	if rest, ok := bytes.CutPrefix(body, []byte(pointBody)); ok {
		position, _, _ := bytes.Cut(rest, []byte("]"))
		dst = append(append(append(dst, `"bbox":[`...), position...), ',')
		dst = append(append(dst, position...), "],"...)
	}
	return append(dst, body[1:]...)
}

// EscapeID makes an id into one segment of a URL's path.
func EscapeID(id string) string {
	switch id { // a path would lose these
	case ".":
		return "%2E"
	case "..":
		return "%2E%2E"
	}
	return url.PathEscape(id)
}

func appendAll(dst []byte, parts ...string) []byte {
	for _, part := range parts {
		dst = append(dst, part...)
	}
	return dst
}
