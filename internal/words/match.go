package words

import "strings"

// The text that these take is from Append, with '\n' between fields.

// HasPrefix reports whether some word of text starts with prefix.
func HasPrefix(text, prefix string) bool { return find(text, prefix, 0) >= 0 }

// HasPhrase reports whether text has one or more words at successive positions of one field.
func HasPhrase(text string, phrase []string) bool {
	for at := find(text, phrase[0], 0); at >= 0; at = find(text, phrase[0], at+1) {
		if rest := text[at+len(phrase[0]):]; (rest == "" || rest[0] <= ' ') && follows(rest, phrase[1:]) {
			return true
		}
	}
	return false
}

// find returns the offset of the first word at or after from that starts with prefix, or -1.
func find(text, prefix string, from int) int {
	for ; ; from++ {
		i := strings.Index(text[from:], prefix)
		if i < 0 {
			return -1
		}
		if from += i; from == 0 || text[from-1] <= ' ' {
			return from
		}
	}
}

// follows reports whether the positions after the one that text starts in have those words.
func follows(text string, phrase []string) bool {
	_, text = cutPosition(text)
	for _, word := range phrase {
		if text == "" || text[0] != ' ' {
			return false
		}
		var position string
		position, text = cutPosition(text[1:])
		if !holds(position, word) {
			return false
		}
	}
	return true
}

func holds(position, word string) bool {
	for have := range strings.SplitSeq(position, string(Also)) {
		if have == word {
			return true
		}
	}
	return false
}

func cutPosition(text string) (position, rest string) {
	end := 0
	for end < len(text) && text[end] != ' ' && text[end] != '\n' {
		end++
	}
	return text[:end], text[end:]
}
