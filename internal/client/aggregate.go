package client

import "context"

// Aggregate is the body of an aggregation. What Search says of a page is passed over.
type Aggregate struct {
	Search
	Names      []string `json:"aggregations"`
	Interval   string   `json:"datetime_frequency_interval,omitzero"`
	Zoom       int      `json:"centroid_geotile_grid_frequency_precision,omitzero"`
	MaxBuckets int      `json:"max_buckets,omitzero"`
	StatsOf    string   `json:"stats,omitzero"`
}

// Stats sums up the numbers that some matches have in a property. A figure is nil if there are none, or it is too large.
type Stats struct {
	Count               int64
	Min, Max, Sum, Mean *float64
}

// Aggregation is a total, or counts by group.
type Aggregation struct {
	Name    string
	Value   int64
	Stats   Stats
	Buckets []struct {
		Key       string
		Frequency int64
		Stats     Stats
	}
	Overflow int64
	// HiddenUpTo is zero if the buckets are proved to be the largest, and otherwise bounds those that are left out.
	HiddenUpTo int64 `json:"hidden_up_to"`
}

// Aggregate returns the aggregations in the order of their names, and a page that has the coverage and no records.
func (c Client) Aggregate(ctx context.Context, a Aggregate) ([]Aggregation, *Page, error) {
	page, err := c.post(ctx, "/aggregate", a.DeadlineMS, a)
	if err != nil {
		return nil, nil, err
	}
	var reply struct{ Aggregations []Aggregation }
	err = c.decode(page.JSON, &reply)
	return reply.Aggregations, page, err
}
