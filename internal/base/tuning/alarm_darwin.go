package tuning

import (
	"errors"
	"time"
)

func newAlarm(func()) (func(time.Duration), error) { return nil, errors.ErrUnsupported }
