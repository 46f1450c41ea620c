package thesaurus

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/url"
	"regexp"
	"strings"
)

// ownEntity is the declaration of an abbreviation, as ontology editors write them. One that names a file does not match.
var ownEntity = regexp.MustCompile(`<!ENTITY\s+([\w.-]+)\s+(?:"([^"]*)"|'([^']*)')`)

// xmlReader reads RDF/XML, in which nodes and their properties stand within one another in turn.
type xmlReader struct {
	*xml.Decoder
	take   func(triple)
	blanks blanks
}

func readXML(file []byte, take func(triple)) error {
	r := xmlReader{Decoder: xml.NewDecoder(bytes.NewReader(file)), take: take}
	r.Entity = map[string]string{}
	grown := len(file)
	for {
		token, err := r.Token()
		switch token := token.(type) {
		case xml.Directive:
			for _, m := range ownEntity.FindAllSubmatch(token, 64) {
				r.Entity[string(m[1])] = string(m[2]) + string(m[3])
				if grown += (len(m[2]) + len(m[3])) * bytes.Count(file, fmt.Appendf(nil, "&%s;", m[1])); grown > 4*MaxSize {
					return fmt.Errorf("its entities stand for more than %d MiB", 4*MaxSize>>20)
				}
			}
			if len(r.Entity) >= 64 {
				return errors.New("it declares 64 entities or more")
			}
		case xml.StartElement:
			_, err = r.node(token, nil, 0)
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// attributes is what an element's own attributes say.
type attributes struct {
	base              *url.URL
	name, parseType   string
	literalProperties []xml.Attr
}

func attributesOf(e xml.StartElement, base *url.URL) (a attributes, err error) {
	a.base = base
	reference, named := "", false
	for _, attr := range e.Attr {
		switch name := attr.Name.Space + attr.Name.Local; {
		case len(attr.Name.Space) > maxName:
			return a, errLongName
		case name == "http://www.w3.org/XML/1998/namespacebase":
			a.base, err = rebase(base, attr.Value)
		case name == rdf+"about", name == rdf+"resource":
			reference, named = attr.Value, true
		case name == rdf+"ID":
			reference, named = "#"+attr.Value, true
		case name == rdf+"nodeID":
			a.name = "_:" + attr.Value
		case name == rdf+"parseType":
			a.parseType = attr.Value
		case attr.Name.Space == skos || attr.Name.Space == skosXL:
			a.literalProperties = append(a.literalProperties, attr)
		}
	}
	if named {
		a.name = cmp.Or(resolve(a.base, reference), "#")
	}
	return a, err
}

// node reads an element that describes a node, or the rdf:RDF that holds such elements.
func (r *xmlReader) node(e xml.StartElement, base *url.URL, depth int) (name string, _ error) {
	a, err := attributesOf(e, base)
	if err != nil {
		return "", err
	}
	name = r.named(a)
	_, err = r.content(depth, func(child xml.StartElement) error {
		if e.Name.Space == rdf && e.Name.Local == "RDF" {
			_, err := r.node(child, a.base, depth+1)
			return err
		}
		return r.property(name, child, a.base, depth+1)
	})
	return name, err
}

// named returns the name of a node, and takes the properties that it has as attributes.
func (r *xmlReader) named(a attributes) string {
	name := cmp.Or(a.name, r.blanks.next())
	for _, attr := range a.literalProperties {
		r.take(triple{name, attr.Name.Space + attr.Name.Local, attr.Value, true})
	}
	return name
}

func (r *xmlReader) property(subject string, e xml.StartElement, base *url.URL, depth int) error {
	a, err := attributesOf(e, base)
	if err != nil || len(e.Name.Space) > maxName {
		return cmp.Or(err, errLongName)
	}
	t := triple{subject: subject, predicate: e.Name.Space + e.Name.Local}
	if a.name != "" || a.parseType == "Resource" || a.literalProperties != nil {
		t.object = r.named(a)
	}
	text, err := r.content(depth, func(child xml.StartElement) (err error) {
		if a.parseType == "Resource" {
			return r.property(t.object, child, a.base, depth+1)
		}
		t.object, err = r.node(child, a.base, depth+1)
		return err
	})
	if strings.TrimSpace(text) != "" || t.object == "" {
		t.object, t.literal = text, true
	}
	r.take(t)
	return err
}

// content reads to the end of an element, and returns its own text.
func (r *xmlReader) content(depth int, each func(xml.StartElement) error) (string, error) {
	if depth > maxNesting {
		return "", fmt.Errorf("elements are nested more than %d deep", maxNesting)
	}
	var text []byte
	for {
		token, err := r.Token()
		switch token := token.(type) {
		case xml.CharData:
			text = append(text, token...)
		case xml.StartElement:
			err = each(token)
		case xml.EndElement:
			return string(text), nil
		}
		if err != nil {
			return "", err
		}
	}
}
