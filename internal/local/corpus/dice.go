package corpus

import "math/bits"

// Dice is a random stream (SplitMix64) that costs nothing to start, so every record and query has its own.
type Dice uint64

// NewDice returns the stream that the keys name.
func NewDice(keys ...uint64) (d Dice) {
	for _, key := range keys {
		d = d.with(key)
	}
	return d
}

// with returns the stream that has one more key than an unused one.
func (d *Dice) with(key uint64) Dice { return Dice(scramble(uint64(*d) + golden + key)) }

const golden = 0x9e3779b97f4a7c15

// scramble is a bijection; unscramble is its inverse.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func unscramble(x uint64) uint64 {
	x = (x ^ x>>31 ^ x>>62) * 0x319642b2d24d8ec3
	x = (x ^ x>>27 ^ x>>54) * 0x96de1b173f119089
	return x ^ x>>30 ^ x>>60
}

// Uint64 makes Dice a source for math/rand/v2.
func (d *Dice) Uint64() uint64 {
	*d += golden
	return scramble(uint64(*d))
}

// Below returns an integer in [0, n).
func (d *Dice) Below(n int) int {
	hi, _ := bits.Mul64(d.Uint64(), uint64(n))
	return int(hi)
}

// Float returns a number in [0, 1).
func (d *Dice) Float() float64 { return float64(d.Uint64()>>11) / (1 << 53) }

// Chance returns true with probability p.
func (d *Dice) Chance(p float64) bool { return d.Float() < p }

// bell returns a number in (-1, 1), more often near 0.
func (d *Dice) bell() float64 {
	u := d.Uint64()
	return float64(int64(u>>32)-int64(uint32(u))) / (1 << 32)
}

// Lottery draws indexes in proportion to their weights, in constant time (Walker's alias method).
type Lottery []ticket

type ticket struct{ keep, other uint32 }

// NewLottery prepares a draw. At least one weight must be above zero.
func NewLottery(weights []float64) Lottery {
	var sum float64
	for _, w := range weights {
		sum += w
	}
	lottery := make(Lottery, len(weights))
	share := make([]float64, len(weights))
	var light, heavy []int
	for i, w := range weights {
		lottery[i].other = uint32(i)
		if share[i] = w / sum * float64(len(weights)); share[i] < 1 {
			light = append(light, i)
		} else {
			heavy = append(heavy, i)
		}
	}
	for len(light) > 0 && len(heavy) > 0 {
		l, h := light[0], heavy[0]
		light = light[1:]
		lottery[l] = ticket{uint32(max(0, share[l]) * (1<<32 - 1)), uint32(h)}
		if share[h] -= 1 - share[l]; share[h] < 1 {
			light, heavy = append(light, h), heavy[1:]
		}
	}
	return lottery
}

// Draw returns one index.
func (l Lottery) Draw(d *Dice) int {
	u := d.Uint64()
	i := u >> 32 * uint64(len(l)) >> 32
	t := l[i]
	kept := uint64((int64(uint32(u)) - int64(t.keep)) >> 63) // a branch would often be mispredicted
	return int(i&kept | uint64(t.other)&^kept)
}
