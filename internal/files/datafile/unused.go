package datafile

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"tidewater/internal/files/dates"
)

// Names find the usual columns. The rest are then judged by their values, so that none which bears on a record's time is passed over.

func hasDigit(text string) bool { return strings.ContainsAny(text, "0123456789") }

func hasWord(name, words string) bool {
	return slices.ContainsFunc(wordsOf(name), func(word string) bool { return isOneOf(word, words) })
}

func saysStart(name string) bool {
	return strings.Contains(key(name), "start") || strings.Contains(key(name), "begin")
}

// endWords only tell which of the columns that hold times is an end.
const endWords = "end ended ending stop stopped finish finished until to"

// saysEnd holds for stop_date, valid_to and to_date, but not for sent_to_lab.
func saysEnd(name string) bool {
	words := wordsOf(name)
	at := slices.Index(words, "to")
	return hasWord(name, strings.TrimSuffix(endWords, " to")) || at >= 0 && saysOnly(strings.Join(words[at+1:], " "), "date time year month day", "")
}

// saysAmount holds for a name under which 1:10 is no time of day.
func saysAmount(name string) bool {
	return hasWord(name, "duration elapsed ratio scale") || hasWord(name, "to") && strings.HasPrefix(key(name), "timeto") && !saysEnd(name)
}

// saysOnly holds if a name has no words but these, those of another name, and those that any time may have.
func saysOnly(name, words, other string) bool {
	return !slices.ContainsFunc(wordsOf(name), func(word string) bool {
		return !isOneOf(word, words) && !slices.Contains(wordsOf(other), word) && dates.UnknownIn("("+word) != "" && dates.ZoneIn(word) == ""
	})
}

// unused returns the columns that give no part of the time, and that suit.
func (t *timeLayout) unused(s *sample, suits func(name string) bool) []string {
	return s.filter(func(name string) bool { return name != t.id && !t.uses(name) && suits(name) })
}

func (t *timeLayout) uses(name string) bool {
	return slices.Contains(t.columns(), name) || slices.Contains([]string{t.dayOfYear, t.dayAndMonth, t.minute, t.second, t.endMonth, t.endDay}, name)
}

// mostly holds if over half of a column's values pass a test, leaving out words such as "unknown".
func (s *sample) mostly(name string, test func(string) bool) bool {
	return s.share(name, test)*2 > s.share(name, hasDigit)
}

func hasOwnClock(text string) bool {
	stamp, _ := dates.CutStamp(text)
	return dates.LooksStamped(text) && !stamp.IsMidnight() || isPlainNumber(text) && len(withoutPoint(text)) > len("20060102")
}

// settle returns the only candidate whose name leaves no doubt. If there is none among some, it asks.
func (t *timeLayout) settle(candidates []string, part, flag string, sure func(name string) bool) (string, error) {
	if len(candidates) == 0 {
		return "", nil
	}
	if named := slices.DeleteFunc(slices.Clone(candidates), func(name string) bool { return !sure(name) }); len(named) == 1 {
		return named[0], nil
	}
	return "", dates.Question(fmt.Sprintf("is %.80q the %s of a record? Give %s %[1]q if it is, or else %[3]s %s", candidates[0], part, flag, noColumn))
}

// findUnused looks for a day, a time of day and an end among the columns that their names did not give away.
func (t *timeLayout) findUnused(s *sample, o *Options) (err error) {
	if t.start == "" || t.exported || slices.Contains(stacTimeNames[:], t.start) && s.hasMember("properties") {
		return nil
	}
	inYears := isOneOf(key(t.start), yearNames)
	if inYears && t.month+t.dayOfYear == "" {
		t.dayAndMonth = s.first(func(name string) bool {
			return s.mostly(name, func(v string) bool {
				return hasDigit(v) && !isPlainNumber(v) && !isTime(v) && isDate(withYear(v, "2000")) && (hasWord(name, dayNames) || strings.ContainsFunc(v, unicode.IsLetter))
			})
		})
	}
	if t.end == "" && o.End != noColumn {
		if err := t.findUnusedEnd(s); err != nil {
			return err
		}
	}
	if inYears && t.day+t.dayOfYear+t.dayAndMonth == "" {
		return nil
	}
	holdsClocks := func(name string) bool {
		return !saysAmount(name) && s.mostly(name, func(v string) bool {
			return isClock(v) && (hasColon(v) || isHalf(dates.FinalLetters(v)) || len(v) > 2 && hasWord(name, "time") && saysOnly(name, endWords, t.start) && !isCount(s.header(name)))
		})
	}
	timed := s.share(t.start, hasOwnClock) > 0
	if t.startClock == "" && !timed && o.TimeOfDay != noColumn {
		clocks := t.unused(s, func(name string) bool {
			return holdsClocks(name) && !saysEnd(name) && !t.isOfOtherDate(s, name)
		})
		t.startClock, err = t.settle(clocks, "time of day", "--time-of-day", func(name string) bool {
			return strings.Contains(key(name), "time") && saysOnly(name, "", t.start)
		})
		t.clockMayBeWords = true
	}
	if err == nil && t.endClock == "" && (timed || t.startClock != "") && s.share(t.end, hasOwnClock) == 0 && o.EndTimeOfDay != noColumn {
		clocks := t.unused(s, func(name string) bool {
			return (saysEnd(name) || (saysStart(t.startClock) || t.clockMayBeWords) && follows(s, t.startClock, name)) && holdsClocks(name) && !t.isOfOtherDate(s, name)
		})
		t.endClock, err = t.settle(clocks, "last time of day", "--end-time-of-day", func(name string) bool {
			return saysEnd(name) && saysOnly(name, endWords, t.start+" "+t.startClock)
		})
	}
	return err
}

// isOfOtherDate holds for analysis_time beside analysis_date.
func (t *timeLayout) isOfOtherDate(s *sample, clock string) bool {
	date := s.find(strings.Replace(key(clock), "time", "date", 1), nil)
	return !slices.Contains([]string{"", clock, t.start, t.end, t.day, t.dayAndMonth}, date)
}

// findUnusedEnd takes or asks about a column of times whose name speaks of an end. Those with other names are left to askAboutEnd.
func (t *timeLayout) findUnusedEnd(s *sample) (err error) {
	ends := t.unused(s, func(name string) bool {
		return (saysEnd(name) || isOneOf(key(name), endNames)) && s.mostly(name, func(v string) bool { return isDate(v) || v == endless || isTime(v) && hasWord(name, "date "+yearNames) })
	})
	if open := t.unused(s, func(name string) bool { return holdsOpenEnds(s, name) }); len(ends) == 0 && len(open) > 0 {
		return dates.Question(fmt.Sprintf("%.80q has only words such as %.40q. Write %s for a record that has not ended, or give --end %s", open[0], s.values(open[0])[0], endless, noColumn))
	}
	t.end, err = t.settle(ends, "end", "--end", func(name string) bool {
		return isOneOf(key(name), endNames) || saysEnd(name) && saysOnly(name, endWords, t.start)
	})
	t.endUnseen = t.end != ""
	if hasWord(t.end, yearNames) {
		part := func(names string) string {
			return s.first(func(name string) bool { return name != t.end && saysEnd(name) && hasWord(name, names) })
		}
		t.endMonth, t.endDay = part(monthNames), part(dayNames)
	}
	return err
}

// holdsOpenEnds holds for a column that is named for the date of an end, and has only words that do not say that it is unknown.
func holdsOpenEnds(s *sample, name string) bool {
	return isOneOf(key(name), endNames) && strings.Contains(key(name), "date") && s.share(name, hasDigit) == 0 &&
		s.share(name, func(v string) bool {
			return len(key(v)) > len("n/a") && !dates.Undated(v) && !isOneOf(key(v), "null none")
		}) > 0
}

// follows holds if a column's times of day are later than another's in some rows, and earlier in hardly any.
func follows(s *sample, start, end string) bool {
	const day = "2000-01-01 "
	var rows [3]int // earlier, equal and later
	for _, it := range s.items {
		from, err := dates.Reader{}.Read(day+it.columns.value(start), "")
		if to, endErr := (dates.Reader{}).Read(day+it.columns.value(end), ""); err == nil && endErr == nil {
			rows[cmp.Compare(to.Start, from.Start)+1]++
		}
	}
	return rows[2] > rows[0]*4
}

// withYear completes a date such as 3-Apr.
func withYear(dayAndMonth, year string) string {
	separator := " "
	if at := strings.IndexAny(dayAndMonth, "-/."); at >= 0 && !strings.Contains(dayAndMonth, " ") {
		separator = dayAndMonth[at : at+1]
	}
	return strings.TrimSuffix(dayAndMonth, separator) + separator + withoutPoint(year)
}

// isHalf leaves out pM, which is a unit.
func isHalf(text string) bool {
	return len(text) <= len("a.m.") && isOneOf(key(text), "am pm") && text != "pM" && text != "aM"
}

func namesHalves(name string) bool {
	return strings.Contains(key(name), "ampm") || strings.Contains(key(name), "meridiem")
}

func isPM(text string) bool { return key(text) == "pm" }

// findHalves gives each column of AM and PM to the time that it names, or else follows. One such as shift, beside a clock of 24 hours, is left alone.
func (t *timeLayout) findHalves(s *sample, o *Options) error {
	start, end := cmp.Or(t.startClock, t.start), cmp.Or(t.endClock, t.end)
	isNamed := func(name string) bool {
		return namesHalves(name) || strings.HasPrefix(name, "column_")
	}
	halves := t.unused(s, func(name string) bool {
		return isOneOf(key(name), "ampm meridiem") || !t.exported && (s.share(name, isHalf) > 0.9 || isNamed(name) && s.share(name, isHalf) > 0)
	})
	doubts := map[*timeColumn]error{}
	for _, name := range halves {
		c, clock := &t.starts, start
		if at, endAt := slices.Index(s.names, name), slices.Index(s.names, end); end != "" && !saysStart(name) &&
			(saysEnd(name) || at > endAt && (c.half != "" || len(halves) == 1)) {
			c, clock = &t.ends, end
		}
		switch belongs, doubt := t.isHalfOf(s, o, name, clock); {
		case !isNamed(name) && (!countsToTwelve(s, clock) || isNamed(c.half)):
		case !belongs:
			doubts[c] = cmp.Or(doubts[c], doubt)
		case c.half != "" && isNamed(name) == isNamed(c.half) && !slices.Equal(s.values(name), s.values(c.half)):
			if slices.Index(s.names, c.half) != slices.Index(s.names, clock)+1 {
				return fmt.Errorf("which of %s and %s is the AM or PM of %s? Move it next after that column", c.half, name, clock)
			}
		default:
			c.half, c.amMayBeCode = name, !isNamed(name) && s.share(name, isPM) == 0
		}
	}
	if len(halves) == 1 && !saysEnd(t.ends.half) { // it follows both
		t.starts.half = cmp.Or(t.starts.half, t.ends.half)
	}
	for _, c := range []*timeColumn{&t.starts, &t.ends} {
		if c.half == "" && doubts[c] != nil {
			return doubts[c]
		}
	}
	return nil
}

// isHalfOf reports whether the name and the place of a column of AM and PM tie it to a clock. If they leave doubt, and it would move a time, there is a question.
func (t *timeLayout) isHalfOf(s *sample, o *Options, name, clock string) (bool, error) {
	before := s.names[max(slices.Index(s.names, name)-1, 0)]
	beside := slices.Contains(t.columns(), before)
	ofOther := !beside && !saysEnd(before) && !saysAmount(before) && s.mostly(before, func(v string) bool { return hasColon(v) && (isClock(v) || hasOwnClock(v)) })
	pm, trial := s.share(name, isPM), timeColumn{half: name, amMayBeCode: !namesHalves(name)}
	moves := func(it item) bool {
		text := it.columns.value(clock)
		if clock == t.startClock || clock == t.endClock {
			_, moved := trial.withHalf(it.columns, "", text)
			return moved != text
		}
		moved, _ := trial.withHalf(it.columns, text, "")
		return moved != text
	}
	switch {
	case namesHalves(name) && !ofOther, beside && (pm < s.share(name, isHalf) || hasWord(name, "period half time column")):
		return true, nil
	case !namesHalves(name) && o.Time != "", !countsToTwelve(s, clock), !slices.ContainsFunc(s.items, moves),
		ofOther && dates.ZoneIn(s.header(clock)) == "UTC" && dates.ZoneIn(s.header(before)) != "UTC":
		return false, nil
	}
	return false, dates.Question(fmt.Sprintf("is %.80q the AM or PM of %.80q? If it is, name it AM/PM and move it next after that column; "+
		"if not, keep it under another name and give the time's columns, as with --time and --time-of-day", name, clock))
}

// countsToTwelve holds if a column has hours from 1 to 11, and hardly any that only a clock of 24 hours shows.
func countsToTwelve(s *sample, name string) bool {
	within := func(least, most int) float64 {
		return s.share(name, func(v string) bool {
			if stamp, ok := dates.CutStamp(v); ok {
				v = stamp.Clock
			}
			v, _, _ = strings.Cut(wholeClock(v), ":")
			hour, err := strconv.Atoi(v)
			for hour >= 100 {
				hour /= 100
			}
			return err == nil && least <= hour && hour <= most
		})
	}
	return within(1, 11) > 20*(within(0, 0)+within(13, 24))
}

// withHalf adds a row's AM or PM to its time of day, which stands alone or after its date.
func (c *timeColumn) withHalf(columns fields, date, clock string) (string, string) {
	switch half := columns.value(c.half); {
	case half == "" || c.amMayBeCode && !isPM(half) || strings.HasSuffix(strings.ToUpper(cmp.Or(clock, date)), "M"):
	case clock != "":
		clock += " " + half
	case hasColon(date) && dates.FinalLetters(date) == "":
		if stamp, ok := dates.CutStamp(date); ok && !stamp.IsMidnight() && !stamp.HasZone() && dates.IsClock(stamp.Clock+" "+half) {
			date += " " + half
		}
	}
	return date, clock
}
