package spreadsheet

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/flate"
)

// book is an .xlsx workbook (ECMA-376): a zip file of XML parts, which name one another by relationships.
type book struct {
	parts     map[string]*zip.File // by their names in lower case
	relations []relation           // of the main part
	main      struct {
		Writer struct {
			Name string `xml:"appName,attr"`
		} `xml:"fileVersion"`
		Properties struct {
			From1904 bool `xml:"date1904,attr"`
		} `xml:"workbookPr"`
		Calculation struct {
			// Pending is set by programs that write formulas and cannot calculate them.
			Pending bool `xml:"fullCalcOnLoad,attr"`
			// Either is false if the workbook was saved without being calculated. Nil means true.
			OnSave    *bool `xml:"calcOnSave,attr"`
			Completed *bool `xml:"calcCompleted,attr"`
		} `xml:"calcPr"`
		Sheets []sheetEntry `xml:"sheets>sheet"`
	}
}

// isPending reports whether the results of formulas may be only the zeros that their writer put in.
func (b *book) isPending() bool {
	c := b.main.Calculation
	return c.Pending || c.OnSave != nil && !*c.OnSave || c.Completed != nil && !*c.Completed
}

type sheetEntry struct {
	Name     string `xml:"name,attr"`
	State    string `xml:"state,attr"`
	Relation string `xml:"id,attr"`
}

type relation struct {
	ID     string `xml:"Id,attr"`
	Type   string `xml:"Type,attr"`
	Target string `xml:"Target,attr"`
}

// openBook refuses, without unpacking it, a zip file that is too large or no workbook.
func openBook(file *io.SectionReader) (*book, error) {
	archive, err := zip.NewReader(file, file.Size())
	if err != nil {
		return nil, damaged(err)
	}
	archive.RegisterDecompressor(zip.Deflate, flate.NewReader)
	b, main := &book{parts: map[string]*zip.File{}}, ""
	var unpacked uint64
	for _, part := range archive.File {
		name := strings.ToLower(strings.ReplaceAll(part.Name, `\`, "/"))
		if b.parts[name] = part; path.Base(name) == "workbook.xml" {
			main = name
		}
		unpacked += min(part.UncompressedSize64, maxUnpacked+1)
	}
	switch {
	case main == "":
		return nil, errors.New("this zip file is not an .xlsx workbook: unpack it, or save an .ods or .xlsb sheet as .xlsx or CSV")
	case unpacked > maxUnpacked:
		return nil, errTooLarge
	}
	if err := decodePart(b.parts[main], &b.main); err != nil {
		return nil, err
	}
	return b, b.readRelations(path.Dir(main))
}

func (b *book) readRelations(dir string) error {
	part := b.parts[path.Join(dir, "_rels", "workbook.xml.rels")]
	if part == nil {
		return damaged(errors.New("it does not say where its sheets are"))
	}
	var list struct{ Relationship []relation }
	err := decodePart(part, &list)
	for _, r := range list.Relationship {
		target, absolute := strings.CutPrefix(strings.ToLower(r.Target), "/")
		if r.Target = target; !absolute {
			r.Target = path.Join(dir, target)
		}
		b.relations = append(b.relations, r)
	}
	return err
}

// related returns the first part whose relationship is wanted, or nil.
func (b *book) related(wanted func(relation) bool) *zip.File {
	if at := slices.IndexFunc(b.relations, wanted); at >= 0 {
		return b.parts[b.relations[at].Target]
	}
	return nil
}

func (b *book) ofType(name string) *zip.File {
	return b.related(func(r relation) bool { return path.Base(r.Type) == name })
}

// choose returns the named sheet, or else the first worksheet that is visible.
func (b *book) choose(name string) (*Worksheet, *zip.File, error) {
	var names []string
	for _, sheet := range b.main.Sheets {
		names = append(names, sheet.Name)
	}
	for at, sheet := range b.main.Sheets {
		part := b.related(func(r relation) bool { return r.ID == sheet.Relation })
		chart := part != nil && strings.Contains(part.Name, "chartsheets")
		switch {
		case !strings.EqualFold(sheet.Name, name) && (name != "" || chart || sheet.State != "" && sheet.State != "visible"):
		case part == nil:
			return nil, nil, damaged(fmt.Errorf("the sheet %q is missing", sheet.Name))
		default:
			return &Worksheet{Name: sheet.Name, Others: slices.Delete(names, at, at+1)}, part, nil
		}
	}
	if name == "" {
		return nil, nil, damaged(errors.New("it has no visible sheet"))
	}
	return nil, nil, fmt.Errorf("--sheet: there is no sheet %q; the sheets are: %.1000s", name, strings.Join(names, ", "))
}

// sharedTexts are the texts that cells give by number.
type sharedTexts struct {
	joined []byte
	ends   []uint32
}

func (b *book) readTexts(ctx context.Context) (*sharedTexts, error) {
	texts := new(sharedTexts)
	if part := b.ofType("sharedStrings"); part != nil {
		texts.joined = make([]byte, 0, part.UncompressedSize64)
		return texts, streamPart(ctx, part, texts)
	}
	return texts, nil
}

func (*sharedTexts) start(name, _ []byte) (bool, error) { return string(name) == "t", nil }

func (s *sharedTexts) end(name []byte, text *[]byte) error {
	if string(name) == "si" {
		s.joined, *text = appendText(s.joined, *text), (*text)[:0]
		s.ends = append(s.ends, uint32(len(s.joined)))
	}
	return nil
}

func (s *sharedTexts) get(i int) (_ []byte, ok bool) {
	switch {
	case i < 0 || i >= len(s.ends):
		return nil, false
	case i == 0:
		return s.joined[:s.ends[0]], true
	}
	return s.joined[s.ends[i-1]:s.ends[i]], true
}
