package meaningtest

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/search/coverage"
	"tidewater/internal/testing/clustertest"
)

func ownerOf(n cluster.Node) client.Client { return client.Client{URL: n.URL, Token: n.Token} }

func feature(id, properties string) string {
	return fmt.Sprintf(`{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z",%s}}`+"\n", id, properties)
}

func write(t *testing.T, n cluster.Node, features ...string) {
	t.Helper()
	clustertest.Eventually(t, "the records are written", func() bool {
		_, err := ownerOf(n).Bulk(t.Context(), n.Archive, []byte(strings.Join(features, "")))
		return err == nil
	})
}

func TestWholeNumbersAreInTheirExactOrderAcrossArchivesShelvesAndPages(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 2, Shelving: cluster.Shelving{Shelves: []int{2}, HeadRecords: new(int64(5))}})
	c.Up()
	var ascending []string
	for _, text := range []string{"-9223372036854775808", "-9007199254741030", "9007199254740970", "1700000000123456789", "9223372036854775790", "18446744073709551556"} {
		n, _ := new(big.Int).SetString(text, 10)
		for range 60 {
			ascending = append(ascending, n.String())
			n.Add(n, big.NewInt(1))
		}
	}
	ascending = append(ascending, `"1`+strings.Repeat("0", 45)+`.5"`)
	var features [2][]string
	for i, at := range rand.New(rand.NewPCG(1, 2)).Perm(len(ascending)) {
		features[i%4/3] = append(features[i%4/3], feature(fmt.Sprint("r", i), `"serial":`+ascending[at]))
	}
	for i, n := range c.Nodes {
		write(t, n, features[i]...)
	}
	clustertest.Eventually(t, "records are shelved", func() bool {
		network, err := ownerOf(c.Nodes[0]).Network(t.Context())
		return err == nil && network.Shelves != nil && network.Shelves.ShelvedRecords > 100
	})
	c.Settle()
	for _, order := range []string{"+serial", "-serial"} {
		var got []string
		for search, more := (client.Search{SortBy: order, Limit: 23}), true; more; more = search.Cursor != "" {
			clustertest.Eventually(t, "a page is complete", func() bool {
				page, err := ownerOf(c.Nodes[1]).Search(t.Context(), search)
				if err != nil || page.Coverage.Status != coverage.Complete {
					return false
				}
				for _, f := range page.Features {
					got = append(got, gjson.GetBytes(f, "properties.serial").Raw)
				}
				search.Cursor = page.Next
				return true
			})
		}
		if order[0] == '-' {
			slices.Reverse(got)
		}
		if !slices.Equal(got, ascending) {
			t.Errorf("%s gives %.300v", order, fmt.Sprint(got))
		}
	}
}

func TestAnOrderByTextsIsRefusedAndSpoilsNoOrderByNumbers(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 2)
	write(t, c.Nodes[0], feature("a", `"title":"bare"`), feature("b", `"platform":"aqua","depth":"deep","seen":true,"size":"n/a","title":"odd"`), feature("c", `"size":2`))
	write(t, c.Nodes[1], feature("d", `"depth":3`))
	c.Settle()
	for search, want := range map[string]string{
		"sortby=platform": "BadRequest", "sortby=-platform&limit=1": "BadRequest", "sortby=seen": "BadRequest", "sortby=depth&q=odd": "BadRequest",
		"sortby=depth": "d", "sortby=size": "c", "sortby=size&q=odd": "b", "sortby=absent": "a", "sortby=platform&collections=a0001": "d",
	} {
		clustertest.Eventually(t, search+" gives "+want, func() bool {
			reply := get(t, c.Nodes[1].URL+"/search?"+search)
			return reply.Get("code").Str+reply.Get("features.0.id").Str == want
		})
	}
}
