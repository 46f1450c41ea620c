package ratelimit

import (
	"math/rand/v2"
	"testing"
	"time"
)

// TestBucketAgainstACounter compares a Bucket with a plain count of tokens.
func TestBucketAgainstACounter(t *testing.T) {
	limit := Limit{PerSecond: 8, Burst: 20}
	random := rand.New(rand.NewPCG(1, 1))
	var bucket Bucket
	var now time.Duration
	tokens := limit.Burst
	for range 10_000 {
		refill, n := random.Int64N(6), random.Int64N(8)
		now += time.Duration(refill) * time.Second / 8
		tokens = min(tokens+refill, limit.Burst)
		if random.IntN(4) == 0 {
			limit.Spend(&bucket, now, n)
			tokens = max(tokens-n, 0)
			continue
		}
		if got := limit.Take(&bucket, now, n); got != (n <= tokens) {
			t.Fatalf("at %v, taking %d of %d gave %v", now, n, tokens, got)
		}
		if n <= tokens {
			tokens -= n
		}
	}
}
