package tuning

// AdviseHugePages does nothing, since macOS takes no such advice.
func AdviseHugePages(int64) {}

// AdviseHugeHeap does nothing either.
func AdviseHugeHeap(int64) {}
