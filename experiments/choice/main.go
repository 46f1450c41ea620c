// Command choice measures, on a running and loaded cluster, how planners choose under a tight max_fanout.
// Each search is sent twice: without a limit, for the true page and the eligible archives, and with one.
// Asking the largest eligible archives instead is worked out from the first reply.
//
//	go -C experiments run ./choice -dir ../net -mix wide -fanout 5
package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"net/http"
	"slices"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/oracle"
	"tidewater/internal/testing/tidebench/testbed"
)

type reply struct {
	Features []struct{ Collection string }
	Coverage struct {
		Archives []string `json:"eligible_archives"`
		Missing  []oracle.Missing
	}
}

// A tally sums up one way of choosing.
type tally struct {
	asks   map[string]int
	recall float64
}

// add counts a search. A record of the true page is returned exactly if its archive is asked.
func (t *tally) add(asked []string, whole *reply) {
	for _, archive := range asked {
		t.asks[archive]++
	}
	for _, f := range whole.Features {
		if slices.Contains(asked, f.Collection) {
			t.recall += 1 / float64(len(whole.Features))
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func search(node testbed.Node, q *mix.Query, options string) (r reply) {
	body := q.AppendJSON(nil, `,"explain":true,"min_coverage":0,"deadline_ms":5000`+options)
	request := must(http.NewRequestWithContext(context.Background(), http.MethodPost, node.URL+"/search", bytes.NewReader(body)))
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	must(0, err)
	must(0, json.NewDecoder(response.Body).Decode(&r))
	must(0, response.Body.Close())
	return r
}

func main() {
	dir, recipe := flag.String("dir", "", "the cluster's folder"), flag.String("mix", "wide", "the searches to send")
	fanout, searches := flag.Int("fanout", 5, "max_fanout"), flag.Int("searches", 1000, "how many must have a match and exceed the limit")
	seed := flag.Uint64("seed", 1, "of the searches")
	flag.Parse()
	cluster := must(testbed.Open(*dir))
	c, _, err := cluster.Corpus()
	must(0, err)
	must(0, cluster.RequireRunning(indexes(len(cluster.Nodes))))
	m, dice, size := must(mix.New(c, *recipe, *seed)), corpus.NewDice(*seed), map[string]int64{}
	for i, node := range cluster.Nodes {
		size[node.Archive] = c.Members[i].Size
	}
	planners, bySize, eligible := tally{asks: map[string]int{}}, tally{asks: map[string]int{}}, 0
	for n, done := uint64(0), 0; done < *searches; n++ {
		q, node := m.Query(n), cluster.Nodes[dice.Below(len(cluster.Nodes))]
		whole := search(node, q, "")
		archives := whole.Coverage.Archives
		if len(archives) <= *fanout || len(whole.Features) == 0 || len(whole.Coverage.Missing) > 0 {
			continue
		}
		tight := search(node, q, fmt.Sprintf(`,"max_fanout":%d`, *fanout)).Coverage
		planners.add(slices.DeleteFunc(tight.Archives, func(archive string) bool {
			return slices.Contains(tight.Missing, oracle.Missing{Archive: archive, Reason: "budget"})
		}), &whole)
		slices.SortFunc(archives, func(a, b string) int { return cmp.Compare(size[b], size[a]) })
		bySize.add(archives[:*fanout], &whole)
		done, eligible = done+1, eligible+len(archives)
	}
	n := float64(*searches)
	fmt.Printf("%s, %d of %.1f eligible:", *recipe, *fanout, float64(eligible)/n)
	for i, t := range []tally{planners, bySize} {
		busiest := slices.Max(slices.Collect(maps.Values(t.asks)))
		fmt.Printf("  %s: recall %.2f, busiest in %.0f%%, %d nodes used", []string{"planners", "by size"}[i], t.recall/n, 100*float64(busiest)/n, len(t.asks))
	}
	fmt.Println()
}

func indexes(n int) (all []int) {
	for i := range n {
		all = append(all, i)
	}
	return all
}
