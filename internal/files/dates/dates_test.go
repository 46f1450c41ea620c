package dates

import (
	"errors"
	"strings"
	"testing"

	"tidewater/internal/model/record"
)

var newYork, _ = Zone("America/New_York")

func first(o Order) Reader { return Reader{Order: func() Order { return o }} }

const april2 = "2023-04-02T00:00:00Z/2023-04-02T23:59:59.999999Z"

var cases = []struct {
	reader Reader
	want   string // a moment, a span, "question" or "error"
	texts  string // separated by |, each with its time of day after @
}{
	{Reader{}, april2, "2023-04-02|2023/4/2|20230402|2 April 2023|Sun, Apr 2nd, 2023|02-APR-2023|2023.04.02"},
	{first(DayFirst), april2, "02/04/2023|2.4.2023"},
	{first(MonthFirst), april2, "04/02/2023|4-2-2023"},
	{Reader{FirstYear: 1950}, april2, "2-Apr-23"},
	{Reader{FirstYear: 1950}, "1957-03-29T01:00:00Z", "3/29/57 1:00"},
	{Reader{}, "2023-04-02T21:30:00Z", "2023-04-02T21:30:00Z|2023-04-02 21:30|2023-04-02T17:30-04|2023-04-02 9:30 PM|2023-04-02@2130|" +
		"20230402T213000Z|20230402213000|2023-04-03 03:00:00+0530|2023-04-02@16:30 EST|Sun, 02 Apr 2023 21:30:00 GMT|2023-04-02@9:30p.m.|" +
		"1680471000|1680471000000|1680471000000000|1680471000000000000|1680471000.0|1.680471e9"},
	{Reader{}, "2023-04-02T00:05:00Z", "2023-04-02@5|2023-04-02 12:05 am|2023-04-02@0005"},
	{Reader{}, "2023-04-03T00:00:00Z", "2023-04-02@2400|2023-04-02 24:00"},
	{Reader{}, "2023-04-02T09:30:15.25Z", "2023-04-02 09:30:15,25|1680427815.25"},
	{Reader{}, "1967-03-18T00:00:00Z", "-88128000|-88128000000"},
	{Reader{Unit: Excel, Zone: newYork}, "2023-04-02T16:00:00Z", "45018.5"},
	{Reader{Zone: newYork}, "2023-03-12T05:00:00Z/2023-03-13T03:59:59.999999Z", "2023-03-12"},
	{Reader{Zone: newYork}, "2023-04-02T13:30:00Z", "2023-04-02 09:30|2023-04-02T13:30:00Z|1680442200"},
	{Reader{}, "2023-01-01T00:00:00Z/2023-12-31T23:59:59.999999Z", "2023|2023-01/2023-12|2023-01-01/12-31"},
	{Reader{}, "2024-02-01T00:00:00Z/2024-02-29T23:59:59.999999Z", "2024-02|Feb 2024|02/2024|2024/02|2024-02-01/29"},
	{Reader{}, "1937-01-01T11:40:27.87Z", "1937-01-01T12:00:27.87+00:20|1937-01-01t11:40:27.87z|1937-01-01 11:40:27.87-00:00"},
	{Reader{}, "1990-12-31T23:59:59.999999Z", "1990-12-31T23:59:60Z|1990-12-31T15:59:60-08:00"},
	{Reader{}, "2023-04-04T01:00:00Z", "04/04/2023 1:00"},
	{first(MonthFirst), "2023-04-13T01:00:00Z", "13/04/2023 1:00|04/13/2023 1:00"},
	{Reader{}, "question", "03/04/2021|3.4.2021 10:00|45018|3/29/57"},
	{first(DayFirst | MonthFirst), "question", "03/04/2021"},
	{Reader{}, "error", "|soon|2023-02-30|2023-13-01|13/13/2023|2023-04-02 25:00|2023-04-02 13:00 PM|2023-04-02@960|" +
		"2023-04-02 9:30 XYZ|2023-04-02 9:3|2023/2022|0000-01-01|1e30|2023@9:30|9:30|2023-04-02T09:30:00+25:00|2023-04-02@9.30"},
}

func TestRead(t *testing.T) {
	for _, c := range cases {
		for text := range strings.SplitSeq(c.texts, "|") {
			date, clock, _ := strings.Cut(text, "@")
			span, err := c.reader.Read(date, clock)
			if got := outcome(span, err); got != c.want {
				t.Errorf("%q: got %s (%v), want %s", text, got, err, c.want)
			}
			if got := outcome(Column{Reader: c.reader, Epoch: c.reader.Unit.Epoch()}.Read(date, clock)); got != c.want {
				t.Errorf("%q in a column: got %s, want %s", text, got, c.want)
			}
		}
	}
}

func outcome(span record.Span, err error) string {
	switch {
	case errors.As(err, new(Question)):
		return "question"
	case err != nil:
		return "error"
	case span.End != span.Start:
		return span.Start.String() + "/" + span.End.String()
	}
	return span.Start.String()
}

func TestReadCatalogued(t *testing.T) {
	for want, texts := range map[string]string{
		"1920-01-01T00:00:00Z/1920-12-31T23:59:59.999999Z": "c. 1920|c.1920|ca. 1920|Circa 1920|[1920]|[1920?]|1920?|[ca. 1920]",
		"1920-01-01T00:00:00Z/1929-12-31T23:59:59.999999Z": "1920s|1920's|c. 1920s|1920-1929|1920–1929|1920 to 1929|[c. 1920 - c. 1929]|Jan 1920 to 31 Dec 1929",
		april2:  "[2 April 2023]|2023-04-02 to 2023-04-02",
		"error": "1900s|1929-1920|1914-18|0800-1200|Spring 1950|[1680471000]|192?|19?20|c.|1920-|3 to 5 May 1920|Dec. 19200|1920 to 03/04/1921",
	} {
		for text := range strings.SplitSeq(texts, "|") {
			if got := outcome(Column{}.Read(text, "")); got != want {
				t.Errorf("%q: got %s, want %s", text, got, want)
			}
		}
	}
}

func TestOrderOf(t *testing.T) {
	for text, want := range map[string]Order{
		"13/04/2023": DayFirst, "4/13/23 9:30 PM": MonthFirst, "12/04/2023": Unknown,
		"2023-04-13": Unknown, "13 Apr 2023": Unknown, "31/02/2023": Unknown, "": Unknown,
	} {
		if got := orderOf(text); got != want {
			t.Errorf("%q: got %d, want %d", text, got, want)
		}
	}
}

// What reads without an order means the same under either, and reads back from its own text.
func FuzzRead(f *testing.F) {
	for _, c := range cases {
		for text := range strings.SplitSeq(c.texts, "|") {
			date, clock, _ := strings.Cut(text, "@")
			f.Add(date, clock)
		}
	}
	f.Add("[c. 1920 - 3 May 1929?]", "")
	f.Fuzz(func(t *testing.T, date, clock string) {
		orderOf(date)
		span, err := Column{}.Read(date, clock)
		if err != nil {
			return
		}
		for _, order := range []Order{DayFirst, MonthFirst} {
			if other, err := (Column{Reader: first(order)}).Read(date, clock); err != nil || other != span {
				t.Errorf("%v was a guess: it could be %v (%v)", span, other, err)
			}
		}
		if again, err := (Reader{}).Read(span.Start.String()+"/"+span.End.String(), ""); err != nil || again != span || !record.AllTime.Contains(span) {
			t.Errorf("%v came back as %v (%v)", span, again, err)
		}
	})
}
