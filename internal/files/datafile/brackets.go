package datafile

import "bytes"

// brackets finds the end of a JSON value that comes in pieces. If the value has lost a bracket, it finds where the next one begins.
type brackets struct {
	// open has the brackets that are not yet closed.
	open []byte
	// last is the latest byte outside a string that is no white space, or 0.
	last            byte
	quoted, escaped bool
	// mismatched is set once the value has shown that it lacks a bracket.
	mismatched bool
}

// scan returns how much of chunk belongs to the value. An outer value is in no list,
// and scan also stops before each list that is a member of it.
func (b *brackets) scan(chunk []byte, outer bool) (n int, ended bool) {
	for i, c := range chunk {
		depth := len(b.open)
		inObject := depth > 0 && b.open[depth-1] == '{'
		switch {
		case b.escaped:
			b.escaped = false
		case b.quoted: // no string holds a line break, so a lost quote costs one line
			b.escaped, b.quoted = c == '\\', c != '"' && c != '\n'
		case c == '"':
			b.quoted = true
		case depth == 0 && b.last != 0 && (c == ',' || c == '\n' || c == ']' || c == '{' && b.last != ':'): // an object after a name is part of a broken one
			return i, true
		case c == '{' && inObject && b.last == ',' && !outer: // a name is due, so this object was never closed
			b.mismatched = true
			return i, true
		case c == '[' && outer && depth == 1:
			return i, false
		case c == '{' || c == '[':
			b.open = append(b.open, c)
		case c == ']' && inObject: // it has lost its opening
			b.mismatched = true
		case c == '}' || c == ']':
			if depth--; c == '}' { // which closes any list that is still open inside it
				b.mismatched, depth = b.mismatched || !inObject, bytes.LastIndexByte(b.open, '{')
			}
			if b.open = b.open[:max(depth, 0)]; depth <= 0 {
				return i + 1, true
			}
		}
		if c > ' ' {
			b.last = c
		}
	}
	return len(chunk), false
}
