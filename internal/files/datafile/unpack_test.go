package datafile

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"
)

func gzipped(text string) string {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = io.WriteString(w, text)
	_ = w.Close()
	return packed.String()
}

// styled is a cell with a number format: the id of a built-in one, or a code.
type styled struct{ value, format any }

// workbook has a hidden sheet, then the rows in the sheet Log, and then the sheet Other.
func workbook(t *testing.T, from1904 bool, rows ...[]any) string {
	t.Helper()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	book := excelize.NewFile()
	defer book.Close()
	for _, name := range []string{"Other", "Log", "Empty"} {
		at, err := book.NewSheet(name)
		must(err)
		book.SetActiveSheet(at)
	}
	must(book.MoveSheet("Log", "Other"))
	must(book.SetSheetVisible("Sheet1", false))
	must(book.SetWorkbookProps(&excelize.WorkbookPropsOptions{Date1904: &from1904}))
	must(book.SetSheetRow("Other", "A1", &[]any{"id", "date"}))
	must(book.SetSheetRow("Other", "A2", &[]any{"other", "2001"}))
	for y, row := range rows {
		for x, value := range row {
			at := fmt.Sprintf("%c%d", 'A'+x, y+1)
			if s, ok := value.(styled); ok {
				var style excelize.Style
				if code, ok := s.format.(string); ok {
					style.CustomNumFmt = &code
				} else {
					style.NumFmt = s.format.(int)
				}
				id, err := book.NewStyle(&style)
				must(err)
				must(book.SetCellStyle("Log", at, at, id))
				value = s.value
			}
			must(book.SetCellValue("Log", at, value))
		}
	}
	file, err := book.WriteToBuffer()
	must(err)
	return file.String()
}

// rezip edits the parts of a workbook, and gives them right checksums.
func rezip(t *testing.T, book string, edit func(name, part string) string) string {
	old, err := zip.NewReader(strings.NewReader(book), int64(len(book)))
	if err != nil {
		t.Fatal(err)
	}
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	for _, part := range old.File {
		r, _ := part.Open()
		text, _ := io.ReadAll(r)
		w, _ := archive.Create(part.Name)
		_, _ = io.WriteString(w, edit(part.Name, string(text)))
	}
	_ = archive.Close()
	return file.String()
}

func TestAPackedFileGivesTheRecordsOfThePlainOne(t *testing.T) {
	const table = "Harbor log\n\ndate,lat,lon,notes,code,done\n4/13/2023,41.123456789,-70.5,\"oil, \"\"thick\"\"\nin 港\",007,TRUE\n4/14/2023 9:30,,,\n"
	const feature = `{"type":"Feature","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z"}}`
	padded := strings.Replace(table, ",,,\n", ",,,,,\n", 1)
	book := workbook(t, false, []any{"Harbor log"}, nil, []any{"date", "lat", "lon", "notes", "code", "done"},
		[]any{styled{45029, 14}, styled{41.123456789, 2}, -70.5, "oil, \"thick\"\nin 港", styled{7, "000"}, true}, []any{styled{45030 + 9.5/24, 22}})
	for i, c := range []struct{ plain, packed string }{
		{table, gzipped(table)}, {table, gzipped(table[:40]) + gzipped(table[40:])}, {padded, book}, {padded, gzipped(book)},
		{feature + "\n" + feature, gzipped(feature + "\n" + feature)}, {"[" + feature + "]", gzipped("[" + feature + "]")},
	} {
		want, got := load(t, c.plain, Options{}), load(t, c.packed, Options{})
		const parts = "[id,geometry,properties.[datetime,end_datetime,description,code,done]]"
		if len(want.records) == 0 || got.pick(parts) != want.pick(parts) || got.problems() != want.problems() {
			t.Errorf("%d: got %s %s, want %s %s", i, got.records, got.problems(), want.records, want.problems())
		}
	}
}

func TestACellIsReadAsItIsStored(t *testing.T) {
	for _, c := range []struct {
		cell     any
		from1904 bool
		want     string
	}{
		{styled{45018, 14}, false, "2023-04-02"}, {styled{43556, 14}, true, "2023-04-02"}, {styled{45018, `[$-F800]dddd\,\ mmmm\ dd\,\ yyyy`}, false, "2023-04-02"},
		{styled{45018, 22}, false, "2023-04-02 00:00:00"}, {styled{45018.395833333328, "dd/mm/yy"}, false, "2023-04-02 09:30:00"},
		{styled{45018 + 0.25/86400, 22}, false, "2023-04-02 00:00:00.25"}, {styled{45017, 17}, false, "2023-04"}, {styled{44927, "yyyy"}, false, "2023"},
		{styled{1, 14}, false, "1900-01-01"}, {styled{61, 14}, false, "1900-03-01"}, {styled{-1, 14}, false, "1899-12-29"}, {styled{0, 14}, false, "0"},
		{styled{20230402, 14}, false, "20230402"}, {styled{"c. 1850", 14}, false, "c. 1850"},
		{styled{9.5 / 24, 18}, false, "09:30:00"}, {styled{0, "hh:mm"}, true, "00:00:00"}, {styled{1.5, 46}, false, "36:00:00"},
		{styled{1234.567, `#,##0.0 "days";[Red]-0`}, false, "1234.567"}, {styled{0.125, 9}, false, "0.125"}, {styled{2139, "00000"}, false, "02139"},
		{0.30000000000000004, false, "0.3"}, {0.000012000000000000002, false, "0.000012"}, {123456789012345, false, "123456789012345"}, {"1E-05", false, "0.00001"}, {"1E5", false, "1E5"},
	} {
		r := load(t, workbook(t, c.from1904, []any{"id", "date", "cell"}, []any{"a", "2020", c.cell}), Options{Time: "date", End: "none"})
		if got := r.pick("properties.cell"); got != c.want {
			t.Errorf("%+v: got %q, %s", c, got, r.problems())
		}
	}
}

func TestASheetIsChosenByNameAndItsBadRowsByNumber(t *testing.T) {
	book := workbook(t, false, []any{"id", "date", "notes"}, []any{"a", "2020", "one\ntwo\rthree"}, nil, []any{"b", "soon", "x\ny"})
	if r := load(t, book, Options{}); r.pick("id") != "a" || len(r.bad) != 1 || !strings.HasPrefix(r.bad[0].String(), "line 4 (b)") {
		t.Errorf("got %s, %s", r.records, r.problems())
	}
	if r := load(t, book, Options{Sheet: "other"}); r.pick("id") != "other" {
		t.Errorf("got %s, %s", r.records, r.problems())
	}
}

func TestAFileThatCannotBeUnpackedWholeLoadsNothing(t *testing.T) {
	table := "id,date\n" + strings.Repeat("a,2020\n", 1000)
	packed, book := gzipped(table), workbook(t, false, []any{"id", "date"}, []any{"a", "2020"}, []any{"b", "2021"})
	encrypted, err := excelize.Encrypt([]byte(book), &excelize.Options{Password: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	var huge bytes.Buffer
	archive := zip.NewWriter(&huge)
	_, _ = archive.CreateRaw(&zip.FileHeader{Name: "xl/workbook.xml", UncompressedSize64: 3 << 30})
	_ = archive.Close()
	cutAt := func(text string) string {
		return rezip(t, book, func(_, part string) string { before, _, _ := strings.Cut(part, text); return before })
	}
	for i, c := range []struct{ file, sheet, want string }{
		{packed[:len(packed)-9], "", "gzip file is damaged"}, {packed[:len(packed)-8] + "12345678", "", "gzip file is damaged"}, {packed[:3], "", "gzip file is damaged"},
		{gzipped(""), "", "is empty"}, {book[:len(book)/2], "", "workbook is damaged"}, {cutAt(`<row r="3"`), "", "workbook is damaged"},
		{rezip(t, book, func(_, part string) string { return strings.Replace(part, "<si><t>b</t></si>", "", 1) }), "", "text of some cells is missing"},
		{string(encrypted), "", "encrypted"}, {huge.String(), "", "too large"}, {strings.ReplaceAll(book, "workbook.xml", "document.xml"), "", "not an .xlsx"},
		{book, "Nope", "Log, Other"}, {book, "Empty", "is empty"}, {table, "Log", "--sheet"},
	} {
		if r := load(t, c.file, Options{Sheet: c.sheet}); r.err == nil || !strings.Contains(r.err.Error(), c.want) {
			t.Errorf("%d: got %s, want %s", i, r.problems(), c.want)
		}
	}
}

func TestWhatAFormatSaysCountsAsPartOfTheHeader(t *testing.T) {
	const south, west = `0.00"°S"`, `0.00"°W"`
	header := []any{"date", "lat", "lon", "power"}
	row := func(lon string) []any {
		return []any{styled{45018.5, `yyyy-mm-dd hh:mm "EST"`}, styled{33.5, south}, styled{70.5, lon}, styled{12.5, `0.0" W"`}}
	}
	r := load(t, workbook(t, false, []any{"Exported:", 7}, header, row(west)), Options{})
	if got := r.pick("[geometry.coordinates,properties.datetime,properties.power]"); got != `[[-70.5,-33.5],"2023-04-02T17:00:00Z",12.5]` {
		t.Errorf("got %s, %s", got, r.problems())
	}
	if r := load(t, workbook(t, false, append(header, "timezone"), append(row(west), "EDT")), Options{}); r.pick("properties.datetime") != "2023-04-02T16:00:00Z" {
		t.Errorf("beside its own zone a row has %s, %s", r.records, r.problems())
	}
	if r := load(t, workbook(t, false, append(header, "timezone"), row(west)), Options{}); r.pick("properties.datetime") != "2023-04-02T17:00:00Z" {
		t.Errorf("beside an empty column of zones a row has %s, %s", r.records, r.problems())
	}
	if r := load(t, workbook(t, false, []any{"date", "time"}, []any{"2020-01-01", styled{130, `00\:00\:00`}}), Options{}); r.pick("properties.datetime") != "2020-01-01T00:01:30Z" ||
		load(t, workbook(t, false, []any{"date", "time (hhmmss)"}, []any{"2020-01-01", styled{130, `00\:00\:00`}}), Options{}).pick("properties.datetime") != "2020-01-01T00:01:30Z" {
		t.Errorf("digits that show as 00:01:30 gave %s, %s", r.records, r.problems())
	}
	if plain := load(t, "date,lat,lon,power\n2023-04-02 12:00:00,33.5,70.5,12.5\n", Options{}); r.pick("id") != plain.pick("id") {
		t.Error("a format changed the row's id")
	}
	if r := load(t, workbook(t, false, header, row(west), row(`0.00"°E"`)), Options{}); len(r.records) > 0 || !strings.Contains(r.problems(), "differently labelled") {
		t.Errorf("a column of both hemispheres gave %s, %s", r.records, r.problems())
	}
	for code, want := range map[string]string{
		`0.00"°W";0.00"°E"`: "7.5|-70.5", `[<0]0.00"°E";0.00"°W"`: "7.5|-70.5", `[>=0]0.00"°W";0.00"°E"`: "7.5|-70.5",
		`0.00"°E";0.00"°W"`: "-7.5|70.5", `[<0]0.00"°W";0.00"°E"`: "-7.5|70.5", `0.00"°E";\-0.00"°E"`: "-7.5|70.5", `0.00"°E";@`: "-7.5|70.5",
		`0.00"°E";−0.00"°E"`: "-7.5|70.5", `0.00"°E";[Red]0.00"°E"`: "-7.5|70.5",
	} {
		for i := range 4 {
			n, lon := 1+i%2, "lon"
			if i >= 2 && want[0] == '7' {
				lon = "lon (°W)"
			}
			rows := [][]any{{"date", "lat", lon}, {"2020", 1, styled{-7.5, code}}, {"2020", 1, styled{70.5, code}}}
			r := load(t, workbook(t, false, rows[:n+1]...), Options{})
			if got := r.pick("geometry.coordinates.0"); got != strings.Join(strings.Split(want, "|")[:n], "|") {
				t.Errorf("%s in %d rows gave %s, %s", code, n, got, r.problems())
			}
		}
	}
	if r := load(t, workbook(t, false, header[:3], []any{"2020", 1, -70.5}, []any{"2020", 1, styled{-7.5, `0.00"°W";0.00"°E"`}}), Options{}); len(r.records) > 0 {
		t.Errorf("a minus that is west in one cell and east in another gave %s", r.records)
	}
	inParts := [][]any{{"date", "lat", "lon_deg", "lon_min"}, {"2020", 1, 70, styled{30, `0.00"' W"`}}, {"2020", 1, 70, styled{0, `0.00"' E"`}}}
	if r := load(t, workbook(t, false, inParts[:2]...), Options{}); r.pick("geometry.coordinates.0") != "-70.5" {
		t.Errorf("minutes west gave %s, %s", r.records, r.problems())
	}
	if r := load(t, workbook(t, false, inParts...), Options{}); len(r.records) > 0 {
		t.Errorf("minutes of both hemispheres gave %s", r.records)
	}
}

func TestLibreOfficeCountsEarlyDaysItsOwnWay(t *testing.T) {
	for serial, want := range map[int]string{2: "1900-01-01", 59: "1900-02-27", 61: "1900-03-01", -115858: "1582-10-15", -115859: "1582-10-04", -148723: "1492-10-12"} {
		book := rezip(t, workbook(t, false, []any{"date"}, []any{styled{serial, 14}}), func(_, part string) string {
			return strings.Replace(part, `appName="xl"`, `appName="Calc"`, 1)
		})
		if r := load(t, book, Options{}); r.pick("properties.date") != want {
			t.Errorf("day %d is %s, not %s: %s", serial, r.records, want, r.problems())
		}
	}
}
