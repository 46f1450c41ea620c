package exporter

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"tidewater/internal/model/about"
)

// Receipt says what an export holds, so that it can be cited.
type Receipt struct {
	Node      string          `json:"node,omitzero"`
	Search    json.RawMessage `json:"search"`
	AsOf      time.Time       `json:"as_of,omitzero"`
	Finished  time.Time       `json:"finished"`
	Coverage  json.RawMessage `json:"coverage"`
	Records   int             `json:"records"`
	SHA256    string          `json:"sha256"` // of the file
	Archives  []Contribution  `json:"archives"`
	Unchecked []string        `json:"unchecked,omitempty"`
}

// Contribution is one archive's part of an export.
type Contribution struct {
	Archive string `json:"archive"`
	Records int    `json:"records"`
	about.About
}

// Receipt returns the export's receipt, for the caller to add the node and the file's hash.
func (r *Result) Receipt(described map[string]about.About) Receipt {
	receipt := Receipt{
		Search: json.RawMessage(r.plan.Search), AsOf: r.asOf, Finished: time.Now().UTC().Truncate(time.Microsecond),
		Coverage: json.RawMessage(r.coverage()), Records: r.Records, Archives: []Contribution{}, Unchecked: r.Unchecked,
	}
	for _, archive := range slices.Sorted(maps.Keys(r.counts)) {
		receipt.Archives = append(receipt.Archives, Contribution{archive, r.counts[archive], described[archive]})
	}
	return receipt
}
