package property

import (
	"bytes"
	"math"
	"strconv"
	"strings"

	"tidewater/internal/base/rawjson"
	"tidewater/internal/base/wire"
	"tidewater/internal/base/work"
	"tidewater/internal/model/record"
)

// MaxName is the most bytes in the name of a property that can be filtered by.
const MaxName = 256

// Type is a set of the ways in which values are written.
type Type uint16

// The types. List and Member come with another.
const (
	Integer Type = 1 << iota // of 32 bits
	Long                     // an integer that a float64 holds
	Huge                     // a larger one
	Real
	Flag
	String
	Date
	DateTime
	Object
	List   // the value is an entry of a list
	Member // the property is a member of an object
)

// Visitor is given one value of a property. The name and the value are valid only during the call.
type Visitor func(name string, v Value, t Type)

// Reader reads stored bodies. The zero Reader is ready, and it reuses its memory.
type Reader struct {
	name, value []byte
	unescaped   []byte
	only        string // if not empty, the one property that is wanted
	visit       Visitor
	meter       work.Meter
}

// Extras visits the values of every property but those that record.IsCore names.
func (r *Reader) Extras(rec *record.Record, visit Visitor) {
	if rec.HasExtras {
		r.read(rec.JSON, "", nil, visit)
	}
}

// Types returns the types of a stored body's properties, but for core ones and the members of objects.
func (r *Reader) Types(body []byte) map[string]Type {
	types := map[string]Type{}
	r.read(body, "", nil, func(name string, _ Value, t Type) {
		if t&Member == 0 && types[name]&t != t {
			types[strings.Clone(name)] |= t
		}
	})
	return types
}

func (r *Reader) read(body []byte, only string, m work.Meter, visit Visitor) {
	const bytesPerUnit = 32
	if r.name, r.only, r.meter, r.visit = r.name[:0], only, m, visit; !m.Stops(len(body) / bytesPerUnit) {
		r.members(rawjson.Value(wire.Lent(bytes.TrimLeft(body, " \t\r\n"))).From("properties"))
	}
}

// members reads an object, whose name with a dot is r.name unless it is the record's properties.
func (r *Reader) members(object rawjson.Value) {
	outer := len(r.name)
	for key, value := range object.Members() {
		if r.meter.Stops(1) {
			return
		}
		name := key.Text()
		isCore := outer == 0 && record.IsCore(name)
		if outer+len(name) > MaxName || outer == 0 && name == "" || isCore && r.only == "" {
			continue
		}
		r.name = append(r.name[:outer], name...)
		if r.only == "" || r.only == string(r.name) {
			r.values(value, Type(min(outer, 1))*Member)
		}
		if value.IsObject() && !isCore {
			if r.name = append(r.name, '.'); r.only == "" || strings.HasPrefix(r.only, string(r.name)) {
				r.members(value)
			}
		}
	}
}

func (r *Reader) values(v rawjson.Value, with Type) {
	if !v.IsList() {
		r.scalar(v, with)
		return
	}
	empty := true
	for _, entry := range v.Members() {
		if r.meter.Stops(1) {
			return
		}
		r.scalar(entry, with|List)
		empty = empty && entry.IsNull()
	}
	if empty {
		r.emit(append(r.value[:0], byte(Other)), with|List)
	}
}

func (r *Reader) scalar(v rawjson.Value, with Type) {
	b := r.value[:0]
	switch {
	case v.IsNull():
	case v.IsNumber():
		f, _ := strconv.ParseFloat(string(v), 64) // out of range, it is an infinity
		r.emit(appendNumber(b, string(v), f), numberType(string(v), f)|with)
	case v.IsString():
		text := v.TextIn(&r.unescaped)
		t, typ := ParseTime(text)
		switch {
		case typ != 0:
			if strings.ContainsAny(text, "tz") { // common clients read no time there
				typ = String
			}
			r.emit(appendTime(b, t), typ|with)
		case spellsNumber(text):
			f, _ := strconv.ParseFloat(text, 64)
			r.emit(appendNumber(b, text, f), String|with)
			fallthrough
		default:
			typ = String
		}
		r.emit(append(append(b, byte(Text)), text...), typ|with)
	case v.IsObject() || v.IsList():
		r.emit(append(b, byte(Other)), Object|with)
	default:
		r.emit(append(b, OfBoolean(v == "true")...), Flag|with)
	}
}

func numberType(text string, f float64) Type {
	switch size := math.Abs(f); {
	case f != math.Trunc(f) || strings.ContainsAny(text, ".eE"):
		return Real
	case size <= math.MaxInt32:
		return Integer
	case size < 1<<53:
		return Long
	}
	return Huge
}

func (r *Reader) emit(value []byte, t Type) {
	r.value = value
	r.visit(wire.Lent(r.name), Value(wire.Lent(value)), t)
}
