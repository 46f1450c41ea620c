package tuning

// SetWeight does nothing, since macOS does not divide CPU between sessions.
func SetWeight(Weight) error { return nil }
