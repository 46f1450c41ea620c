package manifesttest

import (
	"math/rand/v2"
	"sync"

	"tidewater/internal/summary/manifest/sign"
)

var rsaKeys = sync.OnceValue(func() (pool [3]*sign.PrivateKey) {
	entropy := rand.NewChaCha8([32]byte{})
	for i := range pool {
		var err error
		if pool[i], err = sign.NewKey(entropy); err != nil {
			panic(err)
		}
	}
	return pool
})

// RSAKey returns a key of a small pool, which is the same in every run.
func RSAKey(i int) *sign.PrivateKey { return rsaKeys()[i%len(rsaKeys())] }
