package api

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/VictoriaMetrics/metrics"

	"tidewater/docs"
	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/vfs"
	"tidewater/internal/node/config"
)

const (
	metricPrefix = "tidewater_"
	metricsType  = "text/plain; version=0.0.4; charset=utf-8"
)

func (s *server) metrics(w http.ResponseWriter, r *http.Request) error {
	var samples bytes.Buffer
	if s.node != nil {
		s.node.Metrics().WritePrometheus(&samples)
	} else { // it cannot open its disk
		metrics.WriteGaugeUint64(&samples, metricPrefix+"ready", 0)
	}
	metrics.WriteGaugeUint64(&samples, metricPrefix+"request_bytes", uint64(s.transit.Held()))
	metrics.WriteCounterUint64(&samples, metricPrefix+"unauthorized_total", s.unauthorized.Load())
	metrics.WriteCounterUint64(&samples, metricPrefix+"over_share_total", s.overShare.Load())
	metrics.WriteCounterUint64(&samples, metricPrefix+"standby_replies_total", s.standbys.Load())
	metrics.WriteCounterUint64(&samples, metricPrefix+"late_replies_total", s.lateReplies.Load())
	s.writeUpkeep(&samples)
	s.writeSources(&samples)
	writeProcess(&samples)
	return s.sendDocument(w, r, metricsType, withMetadata(samples.String(), metricHelp(docs.Metrics)))
}

// writeProcess writes the figures of the process, whether it is a node, a mirror or a shelf.
func writeProcess(w io.Writer) {
	metrics.WriteProcessMetrics(w)
	cache := pagecache.Shared()
	s := cache.Stats()
	metrics.WriteGaugeUint64(w, metricPrefix+"cache_bytes", uint64(s.Bytes))
	metrics.WriteGaugeUint64(w, metricPrefix+"cache_limit_bytes", uint64(s.Limit))
	metrics.WriteCounterUint64(w, metricPrefix+"cache_hits_total", s.Hits)
	metrics.WriteCounterUint64(w, metricPrefix+"cache_misses_total", s.Misses)
	metrics.WriteCounterUint64(w, metricPrefix+"disk_reads_total", s.Reads)
	metrics.WriteCounterUint64(w, metricPrefix+"disk_read_bytes_total", s.ReadBytes)
	metrics.WriteCounterUint64(w, metricPrefix+"disk_waits_total", s.Waits)
	metrics.WriteCounterFloat64(w, metricPrefix+"disk_wait_seconds_total", s.WaitTime.Seconds())
	metrics.WriteGaugeUint64(w, metricPrefix+"disk_queue_reads", uint64(s.Queued))
	metrics.WriteGaugeFloat64(w, metricPrefix+"disk_queue_seconds", cache.Backlog().Seconds())
}

// writeUpkeep writes what an operator must see to in time.
func (s *server) writeUpkeep(w io.Writer) {
	metrics.WriteGaugeUint64(w, metricPrefix+"disk_free_bytes", uint64(vfs.OS(filepath.Join(s.cfg.Dir, config.DataDir)).Room()))
	metrics.WriteGaugeFloat64(w, metricPrefix+"last_backup_timestamp_seconds", float64(config.LastBackup(s.cfg.Dir).Unix()))
	if certificate := s.cfg.Current().Certificate; certificate != nil {
		metrics.WriteGaugeFloat64(w, metricPrefix+"certificate_expiry_timestamp_seconds", float64(certificate.Leaf.NotAfter.Unix()))
	}
}

// metricHelp reads tables whose rows name some metrics and then say what they mean.
func metricHelp(page string) map[string]string {
	help := map[string]string{}
	markup, name := regexp.MustCompile("\\]\\([^)]*\\)|[[`\\\\]"), regexp.MustCompile("`([a-z_]+)[{`]")
	for line := range strings.Lines(page) {
		if cells := strings.Split(line, "|"); len(cells) == 4 {
			for _, match := range name.FindAllStringSubmatch(cells[1], -1) {
				help[metricPrefix+match[1]] = markup.ReplaceAllString(strings.TrimSpace(cells[2]), "")
			}
		}
	}
	return help
}

// withMetadata puts HELP and TYPE lines before each family of samples. The library's own figures
// stay untyped, since the names of some break the conventions of their types.
func withMetadata(samples string, help map[string]string) (text []byte) {
	family, histogram := "", false
	for line := range strings.Lines(samples) {
		name := line[:max(strings.IndexAny(line, "{ "), 0)]
		switch base, bucket := strings.CutSuffix(name, "_bucket"); {
		case bucket && strings.HasPrefix(name, metricPrefix):
			name, histogram = base, true
		case histogram && (name == family+"_sum" || name == family+"_count"):
			name = family
		default:
			histogram = false
		}
		if name != family {
			text = appendMetadata(text, name, help[name], histogram)
		}
		family, text = name, append(text, line...)
	}
	return text
}

func appendMetadata(b []byte, family, help string, histogram bool) []byte {
	kind := "gauge"
	switch {
	case !strings.HasPrefix(family, metricPrefix):
		kind, help = "untyped", "A standard figure of the Go runtime or the process."
	case histogram:
		kind = "histogram"
	case strings.HasSuffix(family, "_total"):
		kind = "counter"
	}
	if help != "" {
		b = fmt.Appendf(b, "# HELP %s %s\n", family, help)
	}
	return fmt.Appendf(b, "# TYPE %s %s\n", family, kind)
}
