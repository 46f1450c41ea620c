package cluster

// scheduleAsCrowd has no counterpart on macOS.
func scheduleAsCrowd() (restore func()) { return func() {} }
