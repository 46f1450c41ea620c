package api

import (
	"encoding/json"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/snippet"
)

// withSnippet appends an item with a snippet among its properties, in place of any that was stored.
func withSnippet(b []byte, item gjson.Result, s snippet.Snippet) []byte {
	encoded, _ := json.Marshal(s) // strings and numbers cannot fail
	b = append(b, `{"properties":{`...)
	for key, value := range item.Get("properties").ForEach {
		if key.Str != snippet.Property {
			b = append(append(appendKey(b, key), value.Raw...), ',')
		}
	}
	b = append(append(append(b, `"`+snippet.Property+`":`...), encoded...), '}')
	for key, value := range item.ForEach {
		if key.Str != "properties" {
			b = append(appendKey(append(b, ','), key), value.Raw...)
		}
	}
	return append(b, '}')
}
