package cql2

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/property"
)

func readJSON(text string) (node, error) {
	if !json.Valid([]byte(text)) {
		return node{}, fmt.Errorf("it is not valid JSON: %w", json.Unmarshal([]byte(text), new(json.RawMessage)))
	}
	return new(jsonReader).read(gjson.Parse(text), 0)
}

type jsonReader struct{ nodes int }

// read takes a value that lies within so many operators and lists.
func (r *jsonReader) read(v gjson.Result, depth int) (node, error) {
	switch r.nodes++; {
	case r.nodes > maxTokens:
		return node{}, errTooMany
	case depth > MaxNesting:
		return node{}, errTooDeep
	case v.Type == gjson.Number:
		return node{value: property.OfNumber(v.Raw)}, nil
	case v.Type == gjson.String:
		return node{value: property.OfText(v.Str), pattern: v.Str}, nil
	case v.IsBool():
		return node{value: property.OfBoolean(v.Bool())}, nil
	case v.IsArray():
		return r.readCall("list", v, depth)
	case v.IsObject():
		return r.readObject(v, depth)
	}
	return node{}, errors.New(`nothing can be compared with null; use the op "isNull"`)
}

func (r *jsonReader) readObject(v gjson.Result, depth int) (node, error) {
	if v.Get("type").Exists() { // a geometry may have a bbox too
		return shapeNode([]byte(v.Raw))
	}
	if err := checkOneMeaning(v); err != nil {
		return node{}, err
	}
	for key, value := range v.ForEach {
		switch isString := value.Type == gjson.String; {
		case key.Str == "op" && value.Str != "":
			return r.readCall(strings.ToLower(value.Str), v.Get("args"), depth)
		case key.Str == "property" && isString:
			return nameNode(value.Str)
		case key.Str == "timestamp" && isString:
			return timeNode(value.Str, property.DateTime)
		case key.Str == "date" && isString:
			return timeNode(value.Str, property.Date)
		case key.Str == "bbox":
			sides, err := r.readCall(key.Str, value, depth)
			if err != nil {
				return node{}, err
			}
			return boxNode(sides.args)
		case key.Str == "interval":
			return r.readCall(key.Str, value, depth)
		}
	}
	return node{}, fmt.Errorf(`%.60s is none of {"op", "args"}, {"property"}, {"timestamp"}, {"date"}, {"bbox"} and a geometry`, v.Raw)
}

// checkOneMeaning refuses an object with more than an op and its args, or than one other member. The rest would be ignored.
func checkOneMeaning(v gjson.Result) error {
	var names []string
	for key := range v.ForEach {
		names = append(names, key.Str)
		if len(names) > 2 || len(names) == 2 && (!slices.Contains(names, "op") || !slices.Contains(names, "args")) {
			return fmt.Errorf("an object cannot have all of the members %.40q", names)
		}
	}
	return nil
}

func (r *jsonReader) readCall(op string, args gjson.Result, depth int) (node, error) {
	if op == "isnull" && args.IsObject() { // as a late draft had it, and some clients still do
		arg, err := r.read(args, depth+1)
		return call(op, arg), err
	}
	if !args.IsArray() {
		return node{}, fmt.Errorf("the args of %.40q must be a list", op)
	}
	n := call(op)
	for _, v := range args.ForEach {
		arg, err := r.read(v, depth+1)
		if err != nil {
			return node{}, err
		}
		n.args = append(n.args, arg)
	}
	return n, nil
}
