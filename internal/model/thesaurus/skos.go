package thesaurus

import (
	"cmp"
	"fmt"
)

const (
	rdf    = "http://www.w3.org/1999/02/22-rdf-syntax-ns#"
	skos   = "http://www.w3.org/2004/02/skos/core#"
	skosXL = "http://www.w3.org/2008/05/skos-xl#"
	// maxNesting bounds the nodes that stand within one another.
	maxNesting = 64
)

// triple is one statement of RDF. Its object is a text if literal is set, and otherwise a node's name.
type triple struct {
	subject, predicate, object string
	literal                    bool
}

// concepts gathers what SKOS says about labels. Broader, narrower and related concepts are no equivalents.
type concepts struct {
	labels   []triple
	forms    map[string]string // the texts of SKOS-XL's labels
	sameAs   map[string]string // leads from each concept to the one that stands for all its exact matches
	tooLarge bool
}

func (c *concepts) take(t triple) {
	if c.tooLarge = c.tooLarge || max(len(c.labels), len(c.forms), len(c.sameAs)) > MaxTerms; c.tooLarge {
		return
	}
	switch t.predicate {
	case skos + "prefLabel", skos + "altLabel", skos + "hiddenLabel", skosXL + "prefLabel", skosXL + "altLabel", skosXL + "hiddenLabel":
		t.predicate = ""
		c.labels = append(c.labels, t)
	case skosXL + "literalForm":
		c.forms[t.subject] = t.object
	case skos + "exactMatch":
		if a, b := c.root(t.subject), c.root(t.object); a != b && !t.literal {
			c.sameAs[a] = b
		}
	}
}

func (c *concepts) root(concept string) string {
	for next, ok := c.sameAs[concept]; ok; next, ok = c.sameAs[concept] {
		c.sameAs[concept] = cmp.Or(c.sameAs[next], next) // halves the path
		concept = c.sameAs[concept]
	}
	return concept
}

// readSKOS makes a set of the labels of each concept, in all languages, and those of its exact matches.
func (t *Thesaurus) readSKOS(file []byte, read func([]byte, func(triple)) error) error {
	c := concepts{forms: map[string]string{}, sameAs: map[string]string{}}
	if err := read(file, c.take); err != nil {
		return err
	}
	if c.tooLarge {
		return fmt.Errorf("there are more than %d terms or matches", MaxTerms)
	}
	var sets [][]string
	places := map[string]int{}
	for _, label := range c.labels {
		concept, text := c.root(label.subject), label.object
		if !label.literal {
			text = c.forms[text]
		}
		at, ok := places[concept]
		if !ok {
			at, places[concept], sets = len(sets), len(sets), append(sets, nil)
		}
		sets[at] = append(sets[at], text)
	}
	for _, set := range sets {
		if err := t.add(set); err != nil {
			return err
		}
	}
	return nil
}
