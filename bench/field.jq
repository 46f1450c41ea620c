# The summary of field.sh, within 1,800 characters. $rates, $before and $draws are lists of tidebench's reports.
def r(n): . * n | round / n;
def percent: . * 100 | r(10);
def mean(f): map(f) | add / length;
def requests: .mean_asked + .mean_probes | r(10);

def rate:
  "\(.rate)/s \(if .passed then "pass" else "FAIL" end) good \(.all.good | percent)%" +
  " p50 \(.all.latency.p50_ms | r(10)) p99 \(.all.latency.p99_ms | r(1)) ms, \(.node_cores | r(10)) cores" +
  " \(.node_cores * .seconds * 1e3 / .all.sent | r(10)) ms/search, late \(.send_delay.p99_ms | r(1))";

def by_minute:
  [range(0; .timeline | length; 60) as $from | .timeline[$from:$from + 60]]
  | "good a second, by minute: \(map(mean(.good) | round) | join(" ")); mean p99: \(map(mean(.latency.p99_ms) | round) | join(" ")) ms";

def costs: if (.sent // 0) > 0 then "\(.mean_asked | r(1))+\(.mean_probes | r(1))" else "-" end;

def requests_by_kind:
  . as $run
  | "at \(.rate)/s, asks+probes with no count|count: " +
    ([("subject", "bay", "place", "latest", "rare", "pan", "known", "all") | select($run.uncounted[.])
      | "\(.) \($run.uncounted[.] | costs)|\($run.counted[.] | costs)"] | join(", ")),
    "eligible \(.all.mean_eligible | r(10)), outranked \(.all.mean_outranked | r(10)), holders \(.all.mean_holders | r(10))," +
    " complete \(.all.complete | percent)%, write p50 \(.upserts.latency.p50_ms | r(10)) ms, \(.mean_anon_mib | r(1)) MiB a node",
    "requests a search: \(.all | requests), and \(.uncounted.all | requests) with no count";

def outage:
  . as $runs
  | "\(map(.outage.down // 0) | max) down, % complete in each draw: \(.[:20] | map(.all.complete * 100 | r(1)) | join(" "))",
    "by kind: " + ([("subject", "bay", "place", "latest", "rare", "pan", "known") as $kind
      | $runs | map(.kinds[$kind] | values) | select(length > 0) | "\($kind) \(mean(.complete) | percent)"] | join(", ")),
    (map(select(.outage)) | select(length > 0) | "ideal \(mean(.outage.ideal) | percent)%, of which complete" +
      " \(mean(.outage.ideal_complete * .outage.ideal) / ([mean(.outage.ideal), 1e-9] | max) | percent)%"),
    "p99 in each draw: \(.[:20] | map(.all.latency.p99_ms | r(1)) | join(" ")) ms, and \($before[0].all.latency.p99_ms | r(1)) with none down",
    "writes refused for a mirror that was down: \(map(.troubles | to_entries[] | select(.key | test("mirror is not connected")).value) | add // 0)" +
    " of \(map(.upserts.sent + .deletes.sent) | add);" +
    " writes acknowledged \(mean(.upserts.acknowledged) * 100 | r(100))%, p50 \(mean(.upserts.latency.p50_ms) | r(10)) ms",
    "late replies in each draw: \(.[:20] | map(.all.late) | join(" "))",
    "complete with nodes down: \(mean(.all.complete) | percent)%";

($rates[-8:][] | rate),
($rates | last | values | select(.seconds > 60) | by_minute, "\(.all.late) late replies, writes acknowledged \(.upserts.acknowledged | percent)%"),
($rates + $before | first | values | requests_by_kind),
($draws | select(length > 0) | outage),
($rates + $before + $draws | "wrong \(map(.all.wrong) | add) of \(map(.all.checked) | add) checked"),
($rates | select(length > 0) | "highest passing rate: \(map(select(.passed).rate) | max // 0)")
