package command

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/tidwall/gjson"

	"tidewater/internal/client"
)

const sortOrders = "newest, oldest, relevance, distance (from --near), -PROPERTY (greatest first) or +PROPERTY"

func (o *searchFlags) addSort(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.search.SortBy, "sort", "newest", "the `order`: "+sortOrders)
	o.sort = cmd.Flags().Lookup("sort")
}

// firstKey returns an order without the keys that break its ties.
func firstKey(sortBy string) string {
	key, _, _ := strings.Cut(sortBy, ",")
	return key
}

func (o *searchFlags) byDistance() bool {
	return strings.TrimPrefix(firstKey(o.search.SortBy), "+") == "distance"
}

// origin checks --sort, and returns the point that it measures from, if any. A property needs its sign, so that a
// mistyped order is not taken for one.
func (o *searchFlags) origin() ([]float64, error) {
	if by := firstKey(o.search.SortBy); !o.byDistance() {
		if slices.Contains([]string{"", "newest", "oldest", "relevance", "datetime", "properties.datetime"}, by) || strings.ContainsAny(by[:1], "+-") {
			return nil, nil
		}
		return nil, usagef("--sort takes %s", sortOrders)
	}
	places, err := client.PointAt(o.near)
	if err != nil {
		return nil, usagef("--near: %w", err)
	}
	if places == nil {
		return nil, usagef("--sort distance needs --near=LON,LAT")
	}
	at := gjson.GetBytes(places[0].Geometry, "coordinates").Array()
	return []float64{at[0].Num, at[1].Num}, nil
}

// sortedProperty returns the property that an order goes by, or nothing.
func sortedProperty(sortBy string) string {
	key := firstKey(sortBy)
	if key == "" || !strings.ContainsAny(key[:1], "+-") || slices.Contains([]string{"datetime", "relevance", "distance"}, key[1:]) {
		return ""
	}
	return strings.TrimPrefix(key[1:], "properties.")
}

// propertyText returns a Feature's property, whose name may have dots of its own or be a path through objects.
func propertyText(feature []byte, name string) string {
	properties, escaped := gjson.GetBytes(feature, "properties"), gjson.Escape(name)
	if v := properties.Get(escaped); v.Exists() {
		return v.String()
	}
	return properties.Get(strings.ReplaceAll(escaped, `\.`, ".")).String()
}
