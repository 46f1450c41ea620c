package warden

import (
	"errors"
	"os"
	"time"
)

// Works says that this system lets a process reset a connection which another holds too.
const Works = false

func socketPair() (_, _ *os.File, err error) { return nil, nil, errors.ErrUnsupported }

func sinceBoot() time.Duration { return 0 }
