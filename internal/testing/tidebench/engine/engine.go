// Package engine words the kit's searches and writes as HTTP requests for the system under test, and reads
// its replies. It sends nothing itself.
package engine

import (
	"fmt"
	"time"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/oracle"
	"tidewater/internal/testing/tidebench/testbed"
)

// Request is an HTTP request to one node.
type Request struct {
	Method, Path, ContentType string
	Body                      []byte
}

const jsonType, linesType = "application/json", "application/x-ndjson"

// Glance is what can be had from a reply cheaply, while the clock runs.
type Glance struct {
	Status          string // of the coverage, or empty for a reply that has none
	Eligible, Asked int
	Outranked       int
	Probes          int      // 0 unless the search had explain
	Reason          string   // why it is not complete
	Missing         []string // archives
	Reasons         []string // one for each of those, if the engine gives any
}

// Engine is the API of a system under test. Nodes and archives go by their numbers.
type Engine interface {
	// BeforeLoad and AfterLoad return what must be sent to a node around the loading of its archive.
	BeforeLoad(archive int) []Request
	AfterLoad(archive int) []Request
	// Write and Search build their bodies in the buffer.
	Write(buffer []byte, w mix.Write) Request
	Search(buffer []byte, q *mix.Query) Request
	Acknowledged(w mix.Write, status int, reply []byte) bool
	Glance(status int, reply []byte) Glance
	// Read returns the answer in a reply that has coverage, to a search that began at some moment.
	Read(reply []byte, began int64) (oracle.Answer, error)
	// Lag is how long the engine may go on showing a record after acknowledging its delete.
	Lag() time.Duration
}

// For returns the engine of a cluster. Options are further members of a Tidewater search, each led by a comma.
func For(cluster *testbed.Cluster, c *corpus.Corpus, options string) (Engine, error) {
	switch cluster.Engine {
	case "":
		return &tidewater{c, cluster.Archives(), options}, nil
	case "opensearch":
		return &openSearch{c, cluster.Archives(), len(cluster.Nodes)}, nil
	case "opensearch-index":
		return &openSearch{c, cluster.Archives(), 1}, nil
	}
	return nil, fmt.Errorf("cluster.json names the engine %q, and only opensearch and opensearch-index are known", cluster.Engine)
}

// appendLines generates each version and appends what line makes of it, and a newline.
func appendLines(dst []byte, c *corpus.Corpus, versions []corpus.Version, line func([]byte, *corpus.Record) []byte) []byte {
	var r corpus.Record
	for _, v := range versions {
		c.Fill(&r, v)
		dst = append(line(dst, &r), '\n')
	}
	return dst
}
