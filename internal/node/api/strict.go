package api

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// A write is obeyed whole or refused. Whatever was dropped from it might have been what kept it from doing harm.

// checkFlags refuses a write whose URL has anything but the flags that its endpoint takes, each with one value.
func checkFlags(r *http.Request, taken ...string) error {
	given, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return badRequest("the URL's parameters cannot be read: %v; nothing was written", err)
	}
	for name, values := range given {
		if !slices.Contains(taken, name) {
			return badRequest("this request does not take the parameter %.80q; nothing was written", name)
		}
		if name == visibilityParam || name == embargoParam || name == sinceParam {
			if values[0] == "" || len(slices.Compact(values)) > 1 {
				return badRequest("%s must have one value; nothing was written", name)
			}
		} else if _, err := strconv.ParseBool(values[0]); err != nil || len(slices.Compact(values)) > 1 {
			return badRequest("%s must be either true or false; nothing was written", name)
		}
	}
	return nil
}

// checkSingle refuses an object that has a member twice, since parsers differ on which one counts. Names are compared as fold gives them.
func checkSingle(object gjson.Result, fold func(string) string) error {
	seen := map[string]bool{}
	for key := range object.ForEach {
		name := fold(key.Str)
		if seen[name] {
			return badRequest("the body has the member %.80q twice; nothing was written", key.Str)
		}
		seen[name] = true
	}
	return nil
}

// readStrictly reads one JSON object, and refuses a member that into lacks, since a condition that is ignored would select too much.
func readStrictly(w http.ResponseWriter, r *http.Request, limit int64, into any) error {
	body, err := readBody(w, r, new(bytes.Buffer), limit)
	if err != nil {
		return err
	}
	object, err := parseObject(body)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return badRequest("%.200v", err)
	}
	for _, listed := range object.Get("records").ForEach {
		if err := checkSingle(listed, strings.ToLower); err != nil {
			return err
		}
	}
	return checkSingle(object, strings.ToLower) // encoding/json ignores case
}
