// Package ratelimit limits rates on a monotonic clock, with eight bytes of state
// for each thing limited, so that a node can afford a bucket for every member.
package ratelimit

import "time"

// Limit is the rule of a token bucket.
type Limit struct {
	PerSecond, Burst int64
}

// Bucket is the state of one: the moment at which it is full again. The zero
// value is full.
type Bucket time.Duration

func (l Limit) time(tokens int64) time.Duration {
	return time.Duration(float64(tokens) / float64(l.PerSecond) * float64(time.Second))
}

// Has reports whether b holds n tokens.
func (l Limit) Has(b Bucket, now time.Duration, n int64) bool {
	return max(time.Duration(b)-now, 0)+l.time(n) <= l.time(l.Burst)
}

// Spend takes n tokens from b, or all that it holds.
func (l Limit) Spend(b *Bucket, now time.Duration, n int64) {
	*b = Bucket(min(max(time.Duration(*b), now)+l.time(n), now+l.time(l.Burst)))
}

// Borrow takes n tokens from b, and leaves it in debt for those that it lacks.
func (l Limit) Borrow(b *Bucket, now time.Duration, n int64) {
	*b = Bucket(max(time.Duration(*b), now) + l.time(n))
}

// When returns the time from which b holds n tokens.
func (l Limit) When(b Bucket, n int64) time.Duration {
	return time.Duration(b) + l.time(n) - l.time(l.Burst)
}

// Take spends n tokens if b holds them, and reports whether it did.
func (l Limit) Take(b *Bucket, now time.Duration, n int64) bool {
	ok := l.Has(*b, now, n)
	if ok {
		l.Spend(b, now, n)
	}
	return ok
}
