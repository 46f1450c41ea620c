package spreadsheet

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/csv"
	"io"
	"strings"
	"testing"
)

const (
	styles = `<styleSheet><numFmts><numFmt numFmtId="164" formatCode="000\-00"/></numFmts><cellXfs><xf/><xf numFmtId="14"/><xf numFmtId="164"/><xf numFmtId="57"/></cellXfs></styleSheet>`
	shared = `<sst><si><t>one</t></si><si><r><t xml:space="preserve">in </t></r><r><rPr><b/></rPr><t>港</t></r><rPh><t>ミナト</t></rPh></si><si><t/></si></sst>`
)

func convert(main, sheet, texts string) (string, *Worksheet, error) {
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	for name, part := range map[string]string{
		"xl/workbook.xml": `<workbook xmlns:r="r"><sheets><sheet name="Chart" r:id="c"/><sheet name="Log" r:id="w"/></sheets>` + main + `</workbook>`,
		"xl/_rels/workbook.xml.rels": `<Relationships><Relationship Id="c" Target="chartsheets/1.xml"/><Relationship Id="w" Target="/xl/Sheet.xml"/>` +
			`<Relationship Type="x/styles" Target="styles.xml"/><Relationship Type="x/sharedStrings" Target="texts.xml"/></Relationships>`,
		"xl/chartsheets/1.xml": "<chartsheet/>", "xl/styles.xml": styles, "xl/texts.xml": texts,
		"xl/sheet.xml": "\ufeff<?xml version='1.0'?>\n<worksheet><sheetData>" + sheet + "</sheetData></worksheet>",
	} {
		w, _ := archive.CreateHeader(&zip.FileHeader{Name: name})
		_, _ = io.WriteString(w, part)
	}
	_ = archive.Close()
	var text strings.Builder
	s, err := WriteAsCSV(context.Background(), &text, io.NewSectionReader(bytes.NewReader(file.Bytes()), 0, int64(file.Len())), "")
	return text.String(), s, err
}

var sheets = map[string]string{
	`<row r="2"><c r="B2" t="s"><v>1</v></c><c r="D2" t="s"><v>2</v></c></row><row><c><v>1E-3</v></c><c t="s"><v>0</v></c></row>`:  "\n,in 港\n0.001,one\n",
	`<x:row> <x:c t = 'inlineStr'> <x:is> <x:t>a &amp; b_x000D__x005F_x000A_<![CDATA[<c>]]></x:t> </x:is> </x:c> </x:row>`:         "\"a & b\r_x000A_<c>\"\n",
	`<row><c t="d" s="1"><v>2023-04-02T00:00:00</v></c><c s="2"><v>1234</v></c><c s="2"><v>1.5</v></c><c s="9"><v>2</v></c></row>`: "2023-04-02,012-34,1.5,2\n",
	`<row><c t="str"><f>A2</f><v></v></c><c t="e"><f>1/0</f><v>#DIV/0!</v></c><c><v>12345678901234567</v></c></row>`:               ",#DIV/0!,12345678901234567\n",
	`<row><c t="str"><v>_xD842__xDFB7_田_xD842_</v></c></row>`:                                                                      "\U00020BB7田\uFFFD\n",
	`<row><c s="3"><v>45017</v></c><c s="3"><v>45047</v></c><c s="3"><v>0.5</v></c></row>`:                                         "2023-04,2023-05,12:00:00\n",
	`<row><c s="3"><v>45017</v></c></row><row><c s="3"><v>45018</v></c></row>`:                                                     "2023-04-01\n2023-04-02\n",
	`<row r="2"><c><v>1</v></c></row><row r="1"/>`:                                                                                 "row 1 is out of order",
	`<row><c r="B1"><v>1</v></c><c r="A1"/></row>`:                                                                                 "cells of row 1 are out of order",
	`<row><c r="ZZZZZ1"><v>1</v></c></row>`:                                                                                        "cells of row 1 are out of order",
	`<row><c><v>1</c></row>`:                                                                                                       "is not open",
	`<row><c t="s"><v>3</v></c></row>`:                                                                                             "text of some cells is missing",
}

func TestTheWaysThatProgramsSpellASheet(t *testing.T) {
	for sheet, want := range sheets {
		if got, _, err := convert("", sheet, shared); err == nil && got != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %q, %v; want %q", sheet, got, err, want)
		}
	}
}

func TestAFormulaWithNoResultIsAFault(t *testing.T) {
	const sheet = `<row><c><f>1</f><v>1</v></c></row><row><c/><c><f>1</f><v/></c></row><row><c><f>1</f><v>0</v></c></row>`
	for main, pending := range map[string]bool{"": false, `<calcPr fullCalcOnLoad="1"/>`: true, `<calcPr calcMode="manual" calcOnSave="0"/>`: true} {
		_, s, err := convert(main, sheet, shared)
		if err != nil || s.Fault(1) != nil || s.Fault(2) == nil || (s.Fault(3) != nil) != pending {
			t.Errorf("%q: %+v, %v", main, s, err)
		}
	}
}

func TestEveryRowOfAnArrayWithNoResultIsAFault(t *testing.T) {
	const sheet = `<row><c><f t="array" ref="A1:A3">1</f><v>0</v></c></row><row><c><v>0</v></c></row><row><c r="B3"><v>1</v></c></row><row><c><v>0</v></c></row>`
	for main, pending := range map[string]bool{"": false, `<calcPr fullCalcOnLoad="1"/>`: true} {
		_, s, err := convert(main, sheet, shared)
		if err != nil || (s.Fault(2) != nil) != pending || (s.Fault(3) != nil) != pending || s.Fault(4) != nil {
			t.Errorf("%q: %+v, %v", main, s, err)
		}
	}
}

func FuzzSheet(f *testing.F) {
	for sheet := range sheets {
		f.Add(sheet, shared)
	}
	f.Fuzz(func(t *testing.T, sheet, texts string) {
		if text, _, err := convert("", sheet, texts); err == nil {
			if _, err := csv.NewReader(strings.NewReader(text)).ReadAll(); err != nil {
				t.Errorf("%q: %v", text, err)
			}
		}
	})
}
