package spreadsheet

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"unicode"
)

// The size of a sheet, by ECMA-376.
const maxRows, maxColumns = 1 << 20, 1 << 14

// sheetWriter is the visitor that writes each row of a sheet as CSV up to its last value, with nothing between rows.
type sheetWriter struct {
	*Worksheet
	out    *bufio.Writer
	texts  *sharedTexts
	values *values
	// pending says that the results of formulas may be only the zeros that their writer put in.
	pending bool

	size int // of what has been written
	// The row that is being read: its text so far, and its place.
	row  []byte
	here extent
	// The cell that is being read. Its column counts from 1.
	column, style int
	kind          []byte
	formula       bool
	value         []byte
	// arrays are the formulas that fill several cells, and that reach the row being read. Only the first cell of each has the formula.
	arrays []array
}

// array is the columns and the last row of such a formula.
type array struct {
	left, right, bottom int
	uncalculated        bool // its first cell is
}

func (w *sheetWriter) start(name, attributes []byte) (wanted bool, _ error) {
	switch string(name) {
	case "row":
		return false, w.startRow(attributes)
	case "c":
		return false, w.startCell(attributes)
	case "f":
		w.formula = true
		return false, w.startFormula(attributes)
	}
	return string(name) == "v" || string(name) == "t", nil
}

func (w *sheetWriter) end(name []byte, text *[]byte) (err error) {
	switch string(name) {
	case "row":
		err = w.endRow()
	case "c":
		err, *text = w.endCell(*text), (*text)[:0]
	}
	return err
}

func (w *sheetWriter) startRow(attributes []byte) error {
	number := len(w.rows) + 1
	err := eachAttribute(attributes, func(name, value []byte) {
		if string(name) == "r" {
			number, _ = strconv.Atoi(string(value)) // 0 is refused below
		}
	})
	if err == nil && (number <= len(w.rows) || number > maxRows) {
		return fmt.Errorf("row %d is out of order", number)
	}
	for err == nil && len(w.rows)+1 < number {
		err = w.endRow()
	}
	return err
}

func (w *sheetWriter) startFormula(attributes []byte) error {
	var kind, cells []byte
	err := eachAttribute(attributes, func(name, value []byte) {
		switch string(name) {
		case "t":
			kind = value
		case "ref":
			cells = value
		}
	})
	if _, last, ok := bytes.Cut(bytes.ReplaceAll(cells, []byte("$"), nil), []byte(":")); ok && string(kind) != "shared" && len(w.arrays) < maxColumns {
		bottom, _ := strconv.Atoi(string(bytes.TrimLeftFunc(last, unicode.IsLetter))) // 0 reaches no other row
		w.arrays = append(w.arrays, array{left: w.column, right: columnOf(last), bottom: bottom})
	}
	return err
}

// columnOf returns the column of a cell such as AB12, from 1.
func columnOf(cell []byte) (column int) {
	for i := 0; i < min(len(cell), 4) && cell[i] > '9'; i++ {
		column = 26*column + int(cell[i]&0x1f) // a letter's place in the alphabet
	}
	return column
}

func (w *sheetWriter) endRow() error {
	for _, a := range w.arrays {
		if a.uncalculated && w.here.cells > 0 { // its other cells may not be stored at all
			w.here.uncalculated = a.left
		}
	}
	w.arrays = slices.DeleteFunc(w.arrays, func(a array) bool { return a.bottom <= len(w.rows)+1 })
	if w.size += len(w.row); w.size > maxCSV {
		return errTooLarge
	}
	_, _ = w.out.Write(w.row) // Flush has the error
	w.here.bytes = len(w.row)
	w.rows = append(w.rows, w.here)
	breaks := bytes.Count(w.row, []byte("\n")) + bytes.Count(w.row, []byte("\r")) - bytes.Count(w.row, []byte("\r\n"))
	w.row, w.here, w.column = w.row[:0], extent{line: w.here.line + 1 + breaks}, 0
	return nil
}

func (w *sheetWriter) startCell(attributes []byte) error {
	before := w.column
	w.column, w.style, w.kind, w.formula = before+1, 0, w.kind[:0], false
	err := eachAttribute(attributes, func(name, value []byte) {
		switch string(name) {
		case "r":
			w.column = columnOf(value)
		case "s":
			w.style, _ = strconv.Atoi(string(value)) // 0 is the default style
		case "t":
			w.kind = append(w.kind, value...)
		}
	})
	if err == nil && (w.column <= before || w.column > maxColumns) {
		return fmt.Errorf("the cells of row %d are out of order", len(w.rows)+1)
	}
	return err
}

func (w *sheetWriter) endCell(stored []byte) error {
	value := w.value[:0]
	in := slices.IndexFunc(w.arrays, func(a array) bool { return a.left <= w.column && w.column <= a.right })
	switch kind := string(w.kind); {
	case (w.formula || in >= 0 && kind != "s") && (len(stored) == 0 && kind != "str" || w.pending && string(stored) == "0"):
		if value, w.here.uncalculated = append(value, "#N/A"...), w.column; w.formula && in >= 0 {
			w.arrays[in].uncalculated = true
		}
	case len(stored) == 0:
	case kind == "s":
		i, err := strconv.Atoi(string(bytes.TrimSpace(stored)))
		text, ok := w.texts.get(i)
		if err != nil || !ok {
			return errors.New("the text of some cells is missing")
		}
		value = append(value, text...)
	case kind == "b" && string(stored) == "1":
		value = append(value, "TRUE"...)
	case kind == "b" && string(stored) == "0":
		value = append(value, "FALSE"...)
	case kind == "d":
		w.noteCaption(1) // a date has no sign
		value = w.values.appendISODate(value, stored, w.style)
	case kind == "" || kind == "n":
		if x, err := strconv.ParseFloat(string(bytes.TrimSpace(stored)), 64); err == nil {
			w.noteCaption(x)
		}
		value = w.values.appendNumber(value, bytes.TrimSpace(stored), w.style)
	default:
		value = appendText(value, stored)
	}
	if w.value = value; len(value) > 0 {
		for range w.column - max(w.here.cells, 1) {
			w.row = append(w.row, ',')
		}
		w.row, w.here.cells = appendCell(w.row, value), w.column
	}
	return nil
}

func appendCell(row, value []byte) []byte {
	if value[0] != ' ' && value[0] != '\t' && !bytes.ContainsAny(value, ",\"\r\n") {
		return append(row, value...)
	}
	return append(append(append(row, '"'), bytes.ReplaceAll(value, []byte(`"`), []byte(`""`))...), '"')
}
