package node

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/VictoriaMetrics/metrics"

	"tidewater/internal/model/schema"
	"tidewater/internal/replication/register"
	"tidewater/internal/search/answer"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport/link"
)

// meters are the metrics that the node updates itself. The rest are read from its parts.
type meters struct {
	rejected, failures, writesHeld      *metrics.Counter
	written, writesRefused, deletesHeld *metrics.Counter
	mirrorRefusals, writesQueued        *metrics.Counter
	planSeconds                         *metrics.PrometheusHistogram
	searchSeconds, writeSeconds         *metrics.PrometheusHistogram
	witnessSeconds                      *metrics.PrometheusHistogram
}

// Metrics returns the node's metrics.
func (n *host) Metrics() *metrics.Set { return n.metrics }

func (n *host) registerMetrics() {
	set := metrics.NewSet()
	n.metrics = set
	n.meters = meters{
		rejected:       set.NewCounter("tidewater_peer_messages_rejected_total"),
		failures:       set.NewCounter("tidewater_background_failures_total"),
		written:        set.NewCounter("tidewater_records_written_total"),
		writesRefused:  set.NewCounter("tidewater_writes_refused_total"),
		mirrorRefusals: set.NewCounter("tidewater_writes_refused_for_mirror_total"),
		writesQueued:   set.NewCounter("tidewater_writes_queued_total"),
		writesHeld:     set.NewCounter("tidewater_writes_held_total"),
		deletesHeld:    set.NewCounter("tidewater_deletes_held_total"),
		planSeconds:    set.NewPrometheusHistogramExt("tidewater_plan_seconds", []float64{50e-6, 100e-6, 150e-6, 200e-6, 300e-6, 500e-6, 1e-3, 5e-3}),
		searchSeconds:  set.NewPrometheusHistogram("tidewater_search_seconds"),
		writeSeconds:   set.NewPrometheusHistogram("tidewater_write_seconds"),
		witnessSeconds: set.NewPrometheusHistogram("tidewater_witness_seconds"),
	}
}

func (n *Node) writeMetrics(w io.Writer) {
	s := exposition{w}
	s.flag("ready", n.Ready() == nil)
	n.writeSearchMetrics(s)
	s.answerer(n.member.Answerer)
	n.writeNetworkMetrics(s)
	n.writeStoreMetrics(s)
	s.pairing(n.Pairing())
	local := n.Local()
	s.gauge("queued_changes", float64(local.Queued))
	s.flag("answers_unconfirmed", !local.UnconfirmedSince.IsZero())
	s.flag("owes_deletes", local.OwesDeletes)
}

func (s exposition) pairing(status *register.Status) {
	if status != nil {
		s.flag("leads", status.State.Leads())
		s.flag("other_machine_in_step", status.InStep)
		s.gauge("witness_backlog_bytes", float64(status.Backlog))
	}
}

type exposition struct{ io.Writer }

func (s exposition) counter(name string, v uint64) {
	metrics.WriteCounterUint64(s, "tidewater_"+name, v)
}
func (s exposition) gauge(name string, v float64) { metrics.WriteGaugeFloat64(s, "tidewater_"+name, v) }

func (s exposition) flag(name string, set bool) {
	if set {
		s.gauge(name, 1)
	} else {
		s.gauge(name, 0)
	}
}

func (n *front) writeSearchMetrics(s exposition) {
	plans := &n.plans.Planner.Stats
	s.counter(`searches_total{status="complete"}`, plans.Complete.Load())
	s.counter(`searches_total{status="partial"}`, plans.Partial.Load())
	s.counter(`searches_total{status="refused"}`, plans.Refused.Load())
	s.counter("search_eligible_total", plans.Eligible.Load())
	s.counter("search_asked_total", plans.Asks.Load())
	s.counter("search_outranked_total", plans.Outranked.Load())
	s.counter("search_probes_total", plans.Probes.Load())
	s.counter("search_hedges_total", plans.Hedges.Load())
	s.counter("searches_handed_over_total", plans.HandedOver.Load())
	s.counter("search_mirror_hedges_total", plans.MirrorHedges.Load())
	s.counter("search_refetches_total", plans.Refetches.Load())
	s.counter("search_releases_total", plans.Releases.Load())
	s.counter("search_bad_replies_total", plans.BadReplies.Load())
	s.gauge("lag_seconds", n.mesh.Lag().Seconds())
	s.gauge("admission_price", float64(max(n.plans.Admission.Quote(n.clock().Mono), n.plans.Admission.EntryPrice(n.clock().Mono))))
}

func (s exposition) answerer(a *answer.Answerer) {
	answers := &a.Stats
	s.counter(`asks_received_total{outcome="answered"}`, answers.Answered.Load())
	s.counter(`asks_received_total{outcome="shed"}`, answers.Shed.Load())
	s.counter(`asks_received_total{outcome="unsupported"}`, answers.Unsupported.Load())
	s.counter(`asks_received_total{outcome="failed"}`, answers.Failed.Load())
	s.counter("asks_yielded_total", answers.Yielded.Load())
	s.counter("asks_recalls_total", answers.Recalls.Load())
	s.counter("asks_cached_total", answers.Cached.Load())
	s.counter("asks_parked_total", answers.Parked.Load())
	s.gauge("ask_queue_seconds", a.Load().Seconds())
}

func (n *Node) writeNetworkMetrics(s exposition) {
	members, fresh, forked, bytes := n.Members(), 0, 0, 0
	for _, m := range members {
		if bytes += m.ManifestBytes; m.Fresh {
			fresh++
		}
		if m.Fresh && m.Forked {
			forked++
		}
	}
	s.gauge("members", float64(len(members)))
	s.gauge("members_fresh", float64(fresh))
	silent, _ := n.silentMembers()
	for _, archive := range silent {
		s.gauge(fmt.Sprintf("member_silent{archive=%q}", archive), 1)
	}
	s.gauge("members_forked", float64(forked))
	s.gauge("roster_forks_merged", float64(n.chain.Current().Forks()))
	s.gauge("manifest_bytes", float64(bytes))

	s.links(n.mesh.Stats())

	g := n.plans.Gossip.Stats()
	s.counter("gossip_sent_bytes_total", g.BytesSent)
	s.counter("gossip_received_bytes_total", g.BytesReceived)
	s.counter("gossip_received_messages_total", g.MessagesReceived)
	s.counter("gossip_versions_total", g.Versions)
	s.counter("gossip_signatures_total", g.Signatures)
	s.counter("gossip_pulls_total", g.Pulls)
	s.counter(`gossip_rejected_total{cause="forged"}`, g.Forged)
	s.counter(`gossip_rejected_total{cause="conflict"}`, g.Conflicts)
	s.counter(`gossip_rejected_total{cause="replayed"}`, g.Replayed)
	s.counter(`gossip_rejected_total{cause="malformed"}`, g.Malformed)
	s.counter(`gossip_rejected_total{cause="rate"}`, g.Limited+g.Throttled)
	s.gauge("kept_bytes", float64(g.Kept.Bytes))
	awaited := n.plans.Gossip.AwaitedLayers()
	for _, archive := range slices.Sorted(maps.Keys(awaited)) {
		s.gauge(fmt.Sprintf("kept_awaited_bytes{archive=%q}", archive), float64(awaited[archive]))
	}
	s.counter("kept_received_bytes_total", g.Kept.BytesReceived)
	s.counter("kept_rejected_total", g.Kept.Rejected)
	s.counter("kept_disk_errors_total", g.Kept.DiskErrors)

	w := n.member.Witness.Stats()
	s.counter("pledges_total", w.Pledges)
	s.counter("witnesses_replaced_total", w.Replaced)
	s.counter("pledges_forged_total", w.Forged)
	s.counter("witness_rounds_total", w.Rounds)
	s.counter("addenda_sent_total", w.Addenda)
	s.counter("addenda_syncs_total", w.Syncs)
	s.counter("witness_merges_total", w.Merges)
	s.counter("closings_lifted_total", w.Lifts)
	s.counter("resumes_total", w.Resumes)
}

func (n *Node) writeStoreMetrics(s exposition) {
	s.store(n.member.Store, n.Shelves())
	s.flag("matches_any_word", n.member.Publisher.AwaitsFold())
	s.gauge("segments_offered", float64(n.member.Adopter.Waiting()))
	if leader := n.member.Leader; leader != nil {
		_, unshipped := n.member.Store.Unshipped()
		s.flag("mirror_connected", leader.Status().Problem == nil)
		s.gauge("mirror_backlog_bytes", float64(unshipped))
	}
}

func (s exposition) store(records *store.Store, shelves *schema.Shelves) {
	st, outdated := records.Stats(), records.Outdated()
	if shelves != nil {
		outdated += shelves.Outdated
	}
	s.gauge("records", float64(st.Public))
	s.gauge("segments", float64(st.Segments))
	s.gauge("segments_damaged", float64(st.Damaged))
	s.gauge("segments_unpurged", float64(st.Unpurged))
	s.gauge("records_outdated", float64(outdated))
	s.gauge("segment_bytes", float64(st.SegmentBytes))
	s.gauge("write_sequence", float64(records.Seq()))
	s.counter("log_syncs_total", st.Commits)
	s.counter("merged_records_total", st.MergedRecords)
	s.counter("scrubbed_pieces_total", st.Scrubbed)
	s.counter("write_stalls_total", st.Stalls)
	s.shelves(shelves, &records.Shelves().Stats)
}

// sent takes two passes, since the lines of one metric must stand together.
func (s exposition) links(links link.Stats) {
	s.gauge(`links{state="up"}`, float64(links.Up))
	s.gauge(`links{state="down"}`, float64(links.Down))
	s.gauge(`links{state="cold"}`, float64(links.Cold))
	s.gauge("link_queued_bytes", float64(links.QueuedBytes))
	s.counter("link_dropped_total", links.Dropped)
	s.counter("link_dials_total", links.Dials)
	s.counter("link_connections_total", links.Connected)
	s.counter("link_breaks_total", links.Breaks)
	s.gauge("link_jammed_hosts", float64(links.Jammed))
	s.counter("link_jams_total", links.Jams)
	s.counter("link_shed_total", links.Shed)
	s.counter("link_refused_total", links.Refused)
	s.counter("link_violations_total", links.Violations)
	s.counter("link_exchanges_total", links.Exchanged)
	s.counter("link_chased_total", links.Chased)
	s.counter("link_lost_total", links.Lost)
	s.counter("link_retried_total", links.Retried)
	s.counter("link_late_total", links.Late)
	s.gauge("link_uplink_bytes_per_second", float64(links.Uplink))
	s.flag("link_lossless", links.Lossless)
	s.gauge("links_relayed", float64(links.Relayed))
	s.gauge("relay_circuits", float64(links.Carried))
	s.counter("relay_refused_total", links.RelayRefused)
	for _, sent := range links.Sent {
		s.counter(fmt.Sprintf("link_sent_messages_total{purpose=%q}", sent.Purpose), sent.Messages)
	}
	for _, sent := range links.Sent {
		s.counter(fmt.Sprintf("link_sent_bytes_total{purpose=%q}", sent.Purpose), sent.Bytes)
	}
	for _, sent := range links.Sent {
		s.counter(fmt.Sprintf("link_sent_packets_total{purpose=%q}", sent.Purpose), sent.Packets)
	}
}
