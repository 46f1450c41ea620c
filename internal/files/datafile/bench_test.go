package datafile

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// BenchmarkShortRows reads 100,000 rows for each way to write a time. Dates with slashes cost a survey of the file.
func BenchmarkShortRows(b *testing.B) {
	for name, layout := range map[string]string{"ISO": time.RFC3339, "slashes": "01/02/2006", "digits": "20060102", "seconds": ""} {
		text := []byte("date,lat,lon,name,kind,n\n")
		for i := range int64(100_000) {
			if t := time.Unix(1.1e9+i*4999, 0).UTC(); layout == "" {
				text = fmt.Append(text, t.Unix())
			} else {
				text = t.AppendFormat(text, layout)
			}
			text = fmt.Appendf(text, ",%d.%04d,-%d.%04d,Site %d,reef,%d\n", i%60, i%9973, i%170, i%9967, i%500, i)
		}
		path := filepath.Join(b.TempDir(), "rows.csv")
		if err := os.WriteFile(path, text, 0o600); err != nil {
			b.Fatal(err)
		}
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				im, err := Open(b.Context(), path, Options{})
				if err != nil {
					b.Fatal(err)
				}
				summary, err := im.Run(b.Context(), Output{
					Writers: 1, Progress: func(int64) {}, Reject: func(BadRow) {}, Write: func(context.Context, []byte) error { return nil },
				})
				if err != nil || summary.Records != 100_000 || im.Close() != nil {
					b.Fatal(summary, err)
				}
			}
		})
	}
}
