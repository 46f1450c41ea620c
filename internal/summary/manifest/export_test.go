package manifest

// Shrink lowers the limits on tiers, so that a few hundred records take every path, and returns what restores them.
func Shrink() (restore func()) {
	quick, heap, largest, inputs := quickMerge, maxOnHeap, largestRecords, heapInputBytes
	quickMerge.records, maxOnHeap.records, largestRecords, heapInputBytes = 24, 90, 300, 64<<10
	return func() { quickMerge, maxOnHeap, largestRecords, heapInputBytes = quick, heap, largest, inputs }
}
