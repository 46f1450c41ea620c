package config

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"tidewater/internal/model/sources"
)

// Source is a database, a service or a command whose records the archive follows.
type Source struct {
	Name  string        `toml:"name"`
	Every time.Duration `toml:"every"`

	URL      string   `toml:"url"`
	Command  []string `toml:"command"`
	Postgres string   `toml:"postgres"`
	Query    string   `toml:"query"`

	ChangedColumn string        `toml:"changed_column"`
	FullEvery     time.Duration `toml:"full_every"`
	NoBackup      bool          `toml:"no_backup"`
	Whole         bool          `toml:"whole"`
	DeleteMany    bool          `toml:"delete_many"`
	NewLayout     bool          `toml:"new_layout"`

	// These are as the flags of an import.
	ID             string   `toml:"id"`
	IDPrefix       string   `toml:"id_prefix"`
	Time           string   `toml:"time"`
	End            string   `toml:"end"`
	Lon            string   `toml:"lon"`
	Lat            string   `toml:"lat"`
	Title          string   `toml:"title"`
	Text           []string `toml:"text"`
	Keywords       string   `toml:"keywords"`
	Instruments    string   `toml:"instruments"`
	Timezone       string   `toml:"timezone"`
	Undated        string   `toml:"undated"`
	TimeOfDay      string   `toml:"time_of_day"`
	EndTimeOfDay   string   `toml:"end_time_of_day"`
	DayFirst       bool     `toml:"day_first"`
	MonthFirst     bool     `toml:"month_first"`
	FirstYear      int      `toml:"first_year"`
	Epoch          string   `toml:"epoch"`
	DateFormat     string   `toml:"date_format"`
	DecimalMark    string   `toml:"decimal_mark"`
	Lon360         bool     `toml:"lon_360"`
	AssumeWGS84    bool     `toml:"assume_wgs84"`
	Sheet          string   `toml:"sheet"`
	Encoding       string   `toml:"encoding"`
	LooseQuotes    bool     `toml:"loose_quotes"`
	MultilineCells bool     `toml:"multiline_cells"`
	Replace        bool     `toml:"replace"`
	Visibility     string   `toml:"visibility"`
	EmbargoUntil   string   `toml:"embargo_until"`
}

// Access returns who may see the source's records.
func (s *Source) Access() sources.Access {
	return sources.Access{Visibility: s.Visibility, Embargo: s.EmbargoUntil}
}

func checkSources(sources []Source) error {
	for i, s := range sources {
		err := s.check()
		if slices.ContainsFunc(sources[:i], func(other Source) bool { return other.Name == s.Name }) {
			err = errors.New("another has the same name, and each would delete the other's records")
		}
		if err != nil {
			return fmt.Errorf("[[source]] %.80q: %w", s.Name, err)
		}
	}
	return nil
}

func (s *Source) check() error {
	matches := func(pattern, text string) bool { return regexp.MustCompile(pattern).MatchString(text) }
	kinds := slices.DeleteFunc([]bool{s.URL != "", len(s.Command) > 0, s.Postgres != ""}, func(set bool) bool { return !set })
	switch {
	case len(s.Name) > 64 || !matches(`^[^\pC"\\]+$`, s.Name):
		return errors.New("it needs a name of up to 64 bytes, with no quote or backslash")
	case s.Every < time.Second || s.FullEvery != 0 && s.FullEvery < time.Second:
		return errors.New(`every, and any full_every, must be a time of at least a second, such as "10m" or "24h"`)
	case len(kinds) != 1:
		return errors.New("it needs exactly one of url, command and postgres")
	case s.URL != "" && !matches(`(?i)^https?://.`, s.URL):
		return errors.New("url must start with http:// or https://")
	case (s.Postgres == "") != (s.Query == ""):
		return errors.New("postgres and query must be set together")
	case s.ChangedColumn != "" && s.Postgres == "":
		return errors.New("changed_column needs postgres, since a url or a command is always read whole")
	case s.DayFirst && s.MonthFirst:
		return errors.New("day_first and month_first cannot both be true")
	case (s.Lon == "") != (s.Lat == ""):
		return errors.New("lon and lat must be set together")
	}
	return s.Access().Check("visibility", "embargo_until")
}
