package cluster

// slackenTimers has no counterpart on macOS.
func slackenTimers() (restore func()) { return func() {} }
