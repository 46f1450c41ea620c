package memory

// KeepProgram does nothing on macOS.
func KeepProgram() (locked bool) { return true }
