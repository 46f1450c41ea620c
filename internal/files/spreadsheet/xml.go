package spreadsheet

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"

	"github.com/orisano/gosax"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// readPart gives read the XML of one part of a workbook, as UTF-8. It then reads the part to its end, where its checksum is tested.
func readPart(part *zip.File, read func(io.Reader) error) error {
	r, err := part.Open()
	if err == nil {
		defer r.Close()
		if err = read(transform.NewReader(r, unicode.BOMOverride(transform.Nop))); err == nil {
			_, err = io.Copy(io.Discard, r)
		}
	}
	if err != nil && !errors.Is(err, errTooLarge) {
		return damaged(fmt.Errorf("%s: %w", part.Name, err))
	}
	return err
}

// decodePart reads a small part whole.
func decodePart(part *zip.File, into any) error {
	return readPart(part, func(r io.Reader) error {
		decoder := xml.NewDecoder(r)
		decoder.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil } // readPart has converted it
		return decoder.Decode(into)
	})
}

// visitor is told of the elements of a large part, by their names without any prefix. It keeps none of the slices.
type visitor interface {
	// start reports whether the element's text is wanted.
	start(name, attributes []byte) (wanted bool, _ error)
	// end is given the text of the wanted elements since the last that cleared it.
	end(name []byte, text *[]byte) error
}

// streamPart reads a large part, an element at a time.
func streamPart(ctx context.Context, part *zip.File, v visitor) error {
	return readPart(part, func(r io.Reader) error { return stream(ctx, r, v) })
}

func stream(ctx context.Context, r io.Reader, v visitor) error {
	events := gosax.NewReaderSize(r, 1<<18)
	events.EmitSelfClosingTag = true
	var open, text []byte // open holds the names of the open elements, each after a space
	wanted, phonetic, ended := false, false, false
	for n := 0; n%4096 != 0 || ctx.Err() == nil; n++ {
		e, err := events.Event()
		if err != nil {
			return err
		}
		switch e.Type() {
		case gosax.EventStart:
			name, attributes := localName(e.Bytes)
			open, phonetic = append(append(open, ' '), name...), phonetic || string(name) == "rPh"
			wanted, err = v.start(name, attributes)
			wanted = wanted && !phonetic // a guide to pronunciation is no part of a cell's text
		case gosax.EventEnd:
			name, _ := localName(e.Bytes)
			last := bytes.LastIndexByte(open, ' ')
			if last < 0 || !bytes.Equal(open[last+1:], name) {
				return fmt.Errorf("the element %.40q ends where it is not open", name)
			}
			open, wanted, phonetic, ended = open[:last], false, phonetic && string(name) != "rPh", last == 0
			err = v.end(name, &text)
		case gosax.EventText:
			if wanted {
				e.Bytes, err = gosax.Unescape(e.Bytes)
				text = append(text, e.Bytes...)
			}
		case gosax.EventCData:
			if wanted {
				text = append(text, bytes.TrimSuffix(bytes.TrimPrefix(e.Bytes, []byte("<![CDATA[")), []byte("]]>"))...)
			}
		case gosax.EventEOF:
			if !ended || len(open) > 0 {
				return io.ErrUnexpectedEOF
			}
			return nil
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func localName(tag []byte) (name, attributes []byte) {
	name, attributes = gosax.Name(tag)
	return name[bytes.IndexByte(name, ':')+1:], attributes
}

// eachAttribute visits the attributes of a tag. Their values are left escaped.
func eachAttribute(attributes []byte, visit func(name, value []byte)) error {
	for len(attributes) > 0 {
		a, rest, err := gosax.NextAttribute(attributes)
		if err != nil || a.Key == nil {
			return err
		}
		if len(a.Value) < len(`""`) {
			return fmt.Errorf("the attribute %.40q has no value", a.Key)
		}
		visit(a.Key, a.Value[1:len(a.Value)-1])
		attributes = rest
	}
	return nil
}
