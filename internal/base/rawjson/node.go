package rawjson

import "iter"

// notedLevels is how many objects and lists may lie around a value that has a Node.
const notedLevels = 3

// A Node is where a value lies in a scanned text, and its key if it has one. Within notedLevels, all members of objects
// have one, and so do the strings and objects in lists. The nil Node stands for a value that is absent.
type Node struct {
	keyStart, keyEnd, start, end int32
	own, next                    int32 // its index, and that of the first which is not within it
	keyEscapes, escapes          bool  // there is a backslash in its key, or in itself if it is a string
	partial                      bool  // it is a list with entries that have no node
}

// Root returns the node of the whole of a valid text.
func (s *Scanner) Root() *Node { return &s.nodes[0] }

// Within yields the nodes of an object's members or of a list's entries.
func (s *Scanner) Within(n *Node) iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		if n == nil {
			return
		}
		for i := n.own + 1; i < n.next && yield(&s.nodes[i]); {
			i = s.nodes[i].next
		}
	}
}

// AllStart reports whether each entry of a list within notedLevels starts with a byte, which is a quote or a brace.
func (s *Scanner) AllStart(list *Node, with byte) bool {
	for entry := range s.Within(list) {
		if s.text[entry.start] != with {
			return false
		}
	}
	return list == nil || !list.partial
}

// Value returns the text of a node.
func (s *Scanner) Value(n *Node) Value {
	if n == nil {
		return ""
	}
	return Value(s.text[n.start:n.end])
}

// Key returns that of a member, as it is written.
func (s *Scanner) Key(n *Node) Value { return Value(s.text[n.keyStart:n.keyEnd]) }

// Name returns what the key of a member says.
func (s *Scanner) Name(n *Node) string {
	if n.keyEscapes {
		return s.Key(n).Text()
	}
	return s.text[n.keyStart+1 : n.keyEnd-1]
}

// Text is that of the node's Value.
func (s *Scanner) Text(n *Node) string {
	if n != nil && n.escapes {
		return s.Value(n).Text()
	}
	return s.plainText(n)
}

// TextIn is that of the node's Value.
func (s *Scanner) TextIn(n *Node, buffer *[]byte) string {
	if n != nil && n.escapes {
		return s.Value(n).TextIn(buffer)
	}
	return s.plainText(n)
}

func (s *Scanner) plainText(n *Node) string {
	if n == nil || s.text[n.start] != '"' {
		return ""
	}
	return s.text[n.start+1 : n.end-1]
}

// Get returns the first member of an object that has a name.
func (s *Scanner) Get(object *Node, name string) *Node {
	for m := range s.Within(object) {
		if s.Name(m) == name {
			return m
		}
	}
	return nil
}
