package exporter

import (
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/tidwall/gjson"

	"tidewater/internal/files/spreadsheet"
)

// A Parquet file has the columns id and collection, then geometry and the four of bbox, and then the rest.
const (
	keyColumns   = 2
	shapeColumns = 5
)

// table is the columns of a Parquet file, and the values of one record.
type table struct {
	columns             []*column // all but geometry and bbox
	members, properties map[string]*column
	geometry            gjson.Result
}

// newTable reads every record to find the columns and their types.
func (r *Result) newTable() (*table, error) {
	t := &table{members: map[string]*column{}, properties: map[string]*column{}}
	// Names differ in more than case, since SQL ignores it.
	taken := map[string]bool{"geometry": true, "bbox": true, "": true} // GDAL takes a column with no name for the geometry
	add := func(to map[string]*column, key string) *column {
		c := newColumn(key)
		for taken[strings.ToLower(c.name)] {
			c.name = spreadsheet.PropertyPrefix + c.name
		}
		to[key], taken[strings.ToLower(c.name)], t.columns = c, true, append(t.columns, c)
		return c
	}
	add(t.members, "id")
	add(t.members, "collection")
	for _, name := range propertyColumns {
		add(t.properties, name)
	}
	for _, name := range []string{"assets", "links", "stac_extensions"} {
		add(t.members, name)
	}
	err := r.each(func(feature string) error {
		for key, value := range gjson.Parse(feature).ForEach {
			if c := t.members[key.Str]; c != nil {
				c.note(value)
			} else if key.Str == "properties" {
				for name, property := range value.ForEach {
					if c = t.properties[name.Str]; c == nil {
						c = add(t.properties, strings.Clone(name.Str))
					}
					c.note(property)
				}
			}
		}
		return checkWidth(len(t.columns))
	})
	for _, c := range t.columns {
		c.chooseType()
	}
	return t, err
}

func (t *table) schema() *parquet.Schema {
	var box, root orderedGroup
	for _, corner := range corners {
		box.add(corner, parquet.Leaf(parquet.DoubleType))
	}
	for i, c := range t.columns {
		if i == keyColumns {
			root.add("geometry", parquet.Optional(parquet.Leaf(parquet.ByteArrayType)))
			root.add("bbox", parquet.Optional(box))
		}
		root.add(c.name, parquet.Optional(c.node()))
	}
	return parquet.NewSchema("records", root)
}

// orderedGroup keeps its fields in the order that they were added, where parquet.Group sorts them.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g *orderedGroup) add(name string, node parquet.Node) {
	if g.Group == nil {
		g.Group = parquet.Group{}
	}
	g.Group[name], g.fields = node, append(g.fields, parquet.Group{name: node}.Fields()...)
}

func (g orderedGroup) Fields() []parquet.Field { return slices.Clip(g.fields) }

// fill takes the values of a record.
func (t *table) fill(feature string) {
	for _, c := range t.columns {
		c.value = gjson.Result{}
	}
	t.geometry = gjson.Result{}
	for key, value := range gjson.Parse(feature).ForEach {
		switch c := t.members[key.Str]; {
		case c != nil:
			c.value = value
		case key.Str == "geometry":
			t.geometry = value
		case key.Str == "properties":
			for name, property := range value.ForEach {
				t.properties[name.Str].value = property
			}
		}
	}
}

// appendKeys appends the values that come before the geometry.
func (t *table) appendKeys(row parquet.Row) parquet.Row {
	for i, c := range t.columns[:keyColumns] {
		row = c.append(row, i)
	}
	return row
}

// appendRest appends the values that come after the bbox.
func (t *table) appendRest(row parquet.Row) parquet.Row {
	for i, c := range t.columns[keyColumns:] {
		row = c.append(row, keyColumns+shapeColumns+i)
	}
	return row
}
