package spreadsheet

import (
	"archive/zip"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/html/charset"
)

// verifier finds damage that the library reads past: it takes broken XML for the
// end of a sheet, and a cell whose shared text is missing for a blank one.
type verifier struct {
	texts, needed int // shared texts: how many there are, and how many the cells refer to
}

// verify checks the worksheets and the shared texts.
func verify(ctx context.Context, parts []*zip.File) error {
	var v verifier
	for _, part := range parts {
		name := strings.ToLower(part.Name)
		if strings.HasSuffix(name, "sharedstrings.xml") || strings.Contains(name, "worksheets") && strings.HasSuffix(name, ".xml") {
			if err := v.read(ctx, part); err != nil {
				return damaged(fmt.Errorf("%s: %w", part.Name, err))
			}
		}
	}
	if v.needed > v.texts {
		return damaged(errors.New("the text of some cells is missing"))
	}
	return nil
}

func (v *verifier) read(ctx context.Context, part *zip.File) error {
	r, err := part.Open()
	if err != nil {
		return err
	}
	defer r.Close()
	tokens, shared := xml.NewDecoder(r), false
	tokens.CharsetReader = charset.NewReaderLabel
	for ctx.Err() == nil {
		token, err := tokens.Token()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch start, _ := token.(xml.StartElement); start.Name.Local {
		case "si":
			v.texts++
		case "c":
			shared = slices.Contains(start.Attr, xml.Attr{Name: xml.Name{Local: "t"}, Value: "s"})
		}
		if text, ok := token.(xml.CharData); ok && shared {
			if index, err := strconv.Atoi(string(text)); err == nil {
				v.needed = max(v.needed, index+1)
			}
		}
	}
	return ctx.Err()
}
