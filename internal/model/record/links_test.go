package record

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
)

func TestHrefsThatWouldGrowTooLargeAreRefusedBeforeTheyAreBuilt(t *testing.T) {
	for _, href := range []string{"a", "../a"} {
		assets := make([]string, 2000)
		for i := range assets {
			assets[i] = fmt.Sprintf(`"%d":{"href":%q}`, i, href)
		}
		text := `{"type":"Feature","id":"r","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z"},"links":[{"rel":"self","href":"https://example.org/` +
			strings.Repeat("d", 100_000) + `/item.json"}],"assets":{` + strings.Join(assets, ",") + "}}"
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Parse([]byte(text))
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, errTooLarge) || took > 50*MaxSize {
			t.Errorf("%s: %v, after %d MiB", href, err, took>>20)
		}
	}
}
