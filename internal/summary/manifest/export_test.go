package manifest

// Shrink lowers the limits on tiers, so that a few hundred records take every path, and returns what restores them.
func Shrink() (restore func()) {
	quick, heap, largest, inputs, delegated := quickMerge, maxOnHeap, largestRecords, heapInputBytes, leastDelegated
	quickMerge.records, maxOnHeap.records, largestRecords, heapInputBytes, leastDelegated = 24, 90, 300, 64<<10, 50
	return func() {
		quickMerge, maxOnHeap, largestRecords, heapInputBytes, leastDelegated = quick, heap, largest, inputs, delegated
	}
}
