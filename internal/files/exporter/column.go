package exporter

import (
	"math/bits"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
)

// types is a set of Parquet types. A column has the first that holds all its values.
type types uint8

const (
	timestamps types = 1 << iota
	booleans
	integers
	doubles
	lists // of strings
	nested
	texts // holds any value: a string as it is, and the rest as JSON
)

// column is a property, or a member of the Feature, in a Parquet file.
type column struct {
	name  string
	fits  types // those that hold every value so far; one type after chooseType
	empty types // the type if there is no value
	value gjson.Result
}

// newColumn gives the properties that STAC defines as times a chance to be timestamps.
func newColumn(name string) *column {
	c := &column{name: name, fits: ^timestamps, empty: texts}
	switch name {
	case "datetime", "start_datetime", "end_datetime", "created", "updated":
		c.fits, c.empty = ^types(0), timestamps
	case "keywords", "instruments", "stac_extensions":
		c.empty = lists
	}
	return c
}

// note narrows the column's types to those that hold a value exactly.
func (c *column) note(value gjson.Result) {
	fits := texts
	switch value.Type {
	case gjson.Null:
		return
	case gjson.True, gjson.False:
		fits |= booleans
	case gjson.Number:
		fits |= numberTypes(value.Raw)
	case gjson.String:
		if c.fits&timestamps != 0 {
			if _, err := record.ParseTime(value.Str); err == nil {
				fits |= timestamps
			}
		}
	case gjson.JSON:
		if fits |= nested; c.fits&lists != 0 && isListOfStrings(value) {
			fits |= lists
		}
	}
	c.fits, c.empty = c.fits&fits, 0
}

func numberTypes(number string) types {
	const exact = 1 << 53 // a double holds every integer up to this
	if strings.ContainsAny(number, ".eE") {
		return doubles
	}
	switch n, err := strconv.ParseInt(number, 10, 64); {
	case err != nil:
		return 0
	case n < -exact || n > exact:
		return integers
	}
	return integers | doubles
}

func isListOfStrings(value gjson.Result) bool {
	for _, item := range value.ForEach {
		if item.Type != gjson.String {
			return false
		}
	}
	return value.IsArray()
}

// chooseType chooses the type, once every value has been noted.
func (c *column) chooseType() {
	if c.fits = 1 << bits.TrailingZeros8(uint8(c.fits)); c.empty != 0 {
		c.fits = c.empty
	}
}

func (c *column) node() parquet.Node {
	switch c.fits {
	case timestamps:
		return parquet.Timestamp(parquet.Microsecond) // nanoseconds would not reach before 1678
	case booleans:
		return parquet.Leaf(parquet.BooleanType)
	case integers:
		return parquet.Int(64)
	case doubles:
		return parquet.Leaf(parquet.DoubleType)
	case lists:
		return parquet.List(text())
	case nested:
		return parquet.Encoded(parquet.JSON(), &parquet.Plain)
	}
	return text()
}

// text has the encoding that every reader knows.
func text() parquet.Node { return parquet.Encoded(parquet.String(), &parquet.Plain) }

// append adds the column's value to a row. Its definition level is 0 if it is
// null, 1 if it is there, and 2 for the items of a list.
func (c *column) append(row parquet.Row, index int) parquet.Row {
	var v parquet.Value
	switch {
	case c.value.Type == gjson.Null:
		return append(row, v.Level(0, 0, index))
	case c.fits == timestamps:
		t, _ := record.ParseTime(c.value.Str) // as it did in note
		v = parquet.Int64Value(int64(t))
	case c.fits == booleans:
		v = parquet.BooleanValue(c.value.Bool())
	case c.fits == integers:
		v = parquet.Int64Value(c.value.Int())
	case c.fits == doubles:
		v = parquet.DoubleValue(c.value.Num)
	case c.fits == lists:
		repeats := 0
		for _, item := range c.value.ForEach {
			row, repeats = append(row, parquet.ByteArrayValue([]byte(item.Str)).Level(repeats, 2, index)), 1
		}
		if repeats > 0 {
			return row
		}
	case c.value.Type == gjson.String:
		v = parquet.ByteArrayValue([]byte(c.value.Str))
	default:
		v = parquet.ByteArrayValue([]byte(c.value.Raw))
	}
	return append(row, v.Level(0, 1, index))
}
