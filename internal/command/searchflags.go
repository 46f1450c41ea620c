package command

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
	"tidewater/internal/node/config"
)

// addNodeFlags says which node a command reads from.
func addNodeFlags(cmd *cobra.Command, node *client.Client) {
	cmd.Flags().StringVar(&node.URL, "url", "http://"+config.Defaults().Listen, "any node of the alliance, or several with commas between")
	cmd.Flags().StringVar(&node.Token, "token", "", "a token of that node, if it needs one or to see hidden records")
}

// searchFlags describe a search, for the commands that run one.
type searchFlags struct {
	node   client.Client
	search client.Search

	instruments, keywords tagsFlag

	place, places, area string
	near, radius        string
	within              bool
	since, until        string
	where               []string
	deadline            time.Duration
	maxFanout           int
	sort                *pflag.Flag // nil if the command has no order
}

func (o *searchFlags) add(cmd *cobra.Command) {
	addNodeFlags(cmd, &o.node)
	o.addConditions(cmd)
	f := cmd.Flags()
	f.StringSliceVar(&o.search.After, "after", nil, "see the writes of these Tidewater-Write `tokens`")
	f.DurationVar(&o.deadline, "deadline", 0, "wait this long for archives to answer (default 750ms)")
	f.IntVar(&o.maxFanout, "max-fanout", 0, "ask at most this many nodes")
	f.Float64Var(&o.search.MinCoverage, "min-coverage", 0, "show nothing unless this share of the eligible archives answers")
}

// addConditions adds the flags that say what matches.
func (o *searchFlags) addConditions(cmd *cobra.Command) {
	f := cmd.Flags()
	f.VarPF(&o.search.Stem, "stem", "", "words match their other forms too, so flood finds flooded. Alone it means English; or give some of --stem="+
		strings.Join(words.KnownLanguages(), ",")).NoOptDefVal = "en"
	f.BoolVar(&o.search.Synonyms, "synonyms", false, "words, phrases and tags match their equivalents in the node's thesaurus too")
	f.StringVar((*string)(&o.search.Match), "match", "", "`any` of the words is enough, and those with most come first; or all (default all)")
	f.StringVar(&o.place, "place", "", "the footprint touches the place of this `name`")
	f.StringVar(&o.near, "near", "", "the footprint comes within --radius of this `place`: a name, or LON,LAT")
	f.StringVar(&o.radius, "radius", "", "the `distance` for --near, in m, km, mi or nmi, such as 20km")
	f.StringVar(&o.places, "places", "", "look --place or --near up in this GeoJSON `file` instead of the node's own")
	f.StringVar(&o.area, "area", "", "the footprint touches the geometry in this GeoJSON `file`")
	f.Float64SliceVar(&o.search.BBox, "bbox", nil, "the footprint touches this box: `west,south,east,north`")
	f.BoolVar(&o.within, "within", false, "the whole footprint lies in the --place, --area or --radius")
	f.StringVar(&o.since, "since", "", "from the start of this `time`: 2022, 2022-03, 2022-03-15 or RFC 3339")
	f.StringVar(&o.until, "until", "", "to the end of this `time`")
	f.StringArrayVar(&o.where, "where", nil, "the properties meet this CQL2 `condition`, such as \"mag > 4\"; may be repeated")
	o.instruments.tags, o.keywords.tags = &o.search.Instruments, &o.search.Keywords
	f.Var(&o.instruments, "instrument", "the record has any of these instruments")
	f.Var(&o.keywords, "keyword", `the record has any of these keywords: a,b is two, and '"a,b"' is one`)
	f.StringSliceVar(&o.search.Collections, "archive", nil, "search only these archives")
	f.StringSliceVar(&o.search.Exclude, "exclude-archive", nil, "leave these archives out")
	f.StringArrayVar(&o.search.IDs, "id", nil, "the record has this id; may be repeated")
	cmd.MarkFlagsMutuallyExclusive("place", "radius", "area", "bbox")
	_ = cmd.RegisterFlagCompletionFunc("near", o.completePlace)
	_ = cmd.RegisterFlagCompletionFunc("place", o.completePlace) // fails only for a flag that does not exist
}

// build makes the search for these words.
func (o *searchFlags) build(ctx context.Context, words []string) (s client.Search, err error) {
	if s = o.search; !utf8.ValidString(fmt.Sprint(words, o.where, s)) {
		return s, usagef("the search is not text in UTF-8, so some of its letters would be lost: set the terminal or the script to UTF-8")
	}
	if s.Q, err = client.PlainWords(strings.Join(words, " ")); err != nil {
		return s, usageError{err}
	}
	o.warnOfStrayLanguages(words)
	if !s.Match.Valid() {
		return s, usagef("--match takes any or all")
	}
	if _, err := query.ParseText(s.Q); err != nil {
		return s, usagef("q: %w", err)
	}
	if s.Match == query.AnyWord && strings.TrimSpace(s.Q) != "" && o.sort != nil && !o.sort.Changed {
		s.SortBy = "relevance"
	}
	if s.Filter, err = filterOf(ctx, o.where, o.node, os.Stderr); err != nil {
		return s, err
	}
	if s.Near, err = o.origin(); err != nil {
		return s, err
	}
	s.DeadlineMS = o.deadline.Milliseconds()
	if o.maxFanout != 0 {
		s.MaxFanout = &o.maxFanout
	}
	if s.Datetime, err = o.interval(); err != nil {
		return s, usageError{err}
	}
	if err := o.checkTagLists(ctx); err != nil {
		return s, err
	}
	o.warnOfUnknownArchives(ctx)
	region, err := o.region(ctx)
	if o.within {
		s.Within = region
	} else {
		s.Intersects = region
	}
	return s, err
}

// region returns the geometry of --place, --area or --near, or nil if there is none.
func (o *searchFlags) region(ctx context.Context) (json.RawMessage, error) {
	switch {
	case o.near != "" && o.radius == "" && !o.byDistance():
		return nil, usagef("--near needs --radius, or --sort distance")
	case o.radius != "":
		return o.surroundings(ctx)
	case o.places != "" && o.place == "":
		return nil, usagef("--places needs --place or --near; to search all that a file holds, use --area")
	case o.place != "" || o.area != "":
		places, err := o.findPlaces(ctx, o.place)
		return client.Union(places), err
	case o.within:
		return nil, usagef("--within needs --place or --area, or else --near and --radius")
	}
	return nil, nil
}

func (o *searchFlags) surroundings(ctx context.Context) (json.RawMessage, error) {
	metres, err := client.ParseRadius(o.radius)
	if err != nil {
		return nil, usagef("--radius: %w", err)
	}
	if o.near == "" {
		return nil, usagef("--near needs a name, or LON,LAT")
	}
	places, err := client.PointAt(o.near)
	if err != nil {
		return nil, usagef("--near: %w", err)
	}
	if places == nil {
		if places, err = o.findPlaces(ctx, o.near); err != nil {
			return nil, fmt.Errorf("--near: %w", err)
		}
	}
	return client.Around(places, metres)
}

// findPlaces returns the places of a name, or all of them for no name.
func (o *searchFlags) findPlaces(ctx context.Context, name string) ([]client.Place, error) {
	places, err := o.readPlaces(ctx)
	if err != nil || name == "" {
		return places, err
	}
	return client.Named(places, name)
}

// warnOfStrayLanguages keeps "--stem de" from passing for a search in German. The flag can stand alone, so it takes no next argument.
func (o *searchFlags) warnOfStrayLanguages(args []string) {
	known := words.KnownLanguages()
	for _, arg := range args {
		other := func(code string) bool { return !slices.Contains(known, code) }
		if words.Languages(o.search.Stem).OnlyEnglish() && !slices.ContainsFunc(strings.Split(arg, ","), other) {
			fmt.Fprintf(os.Stderr, "%q is searched for as text. To name languages, write --stem=%[1]s.\n", arg)
		}
	}
}

// warnOfUnknownArchives keeps a mistyped name from passing for an archive with no matches.
func (o *searchFlags) warnOfUnknownArchives(ctx context.Context) {
	names := slices.Concat(o.search.Collections, o.search.Exclude)
	if len(names) == 0 {
		return
	}
	network, err := o.node.Network(ctx)
	if err != nil {
		return // the search will say what is wrong
	}
	for _, name := range names {
		if name = strings.TrimSpace(name); name != "all" && name != network.Archive && !network.Has(name) {
			fmt.Fprintf(os.Stderr, "No member is named %q; 'tidewater status' lists them.\n", name)
		}
	}
}

func (o *searchFlags) interval() (_ string, err error) {
	if o.since == "" && o.until == "" {
		return "", nil
	}
	since, until := record.AllTime, record.AllTime
	if o.since != "" {
		if since, err = client.Period(o.since); err != nil {
			return "", fmt.Errorf("--since: %w", err)
		}
	}
	if o.until != "" {
		if until, err = client.Period(o.until); err != nil {
			return "", fmt.Errorf("--until: %w", err)
		}
	}
	return since.Start.String() + "/" + until.End.String(), nil
}

func (o *searchFlags) readPlaces(ctx context.Context) (_ []client.Place, err error) {
	var geoJSON []byte
	source := cmp.Or(o.area, o.places)
	if source != "" {
		geoJSON, err = os.ReadFile(source)
	} else {
		source = "the node's places file"
		geoJSON, err = o.node.Places(ctx)
		err = passing(err)
	}
	if err != nil {
		return nil, err
	}
	places, err := client.ReadPlaces(geoJSON)
	if err = cmp.Or(err, datafile.CheckPlaces(geoJSON)); err != nil {
		return nil, fmt.Errorf("%s: %w", source, err)
	}
	return places, nil
}

func (o *searchFlags) completePlace(cmd *cobra.Command, _ []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	places, _ := o.readPlaces(cmd.Context()) // with no node there is nothing to offer
	for _, p := range places {
		names = append(names, printable(p.Name))
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
