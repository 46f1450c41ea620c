package datafile

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// envelope is a collection in JSON without its records, and the number of those.
type envelope struct {
	json    string
	records int
}

// The keys of the members by which servers say that a collection is not all that matched.
const (
	// pagingNames are objects that hold the others.
	pagingNames = "links context meta metadata searchmetadata properties pagination paging page pageinfo cursor cursors info resultset hydraview"
	totalNames  = "numbermatched numberofrecordsmatched totalfeatures matched totalresults totalcount totalrecords totalitems totalelements totalhits totalrows numfound odatacount hydratotalitems"
	// vagueTotalNames may count something else among a collection's own properties.
	vagueTotalNames = "total count found hits"
	pageCountNames  = "totalpages pagecount pages numpages lastpage"
	// Each of these holds the way to another page, or true.
	nextNames = "next nextlink nexturl nextpage nextpageurl nextpagetoken nexttoken nextcursor nextoffset odatanextlink iotnextlink hydranext continuationtoken resumptiontoken " +
		"exceededtransferlimit hasmore hasnext hasnextpage more moreresults " + cutNames
	// These may speak of this page alone, so they never deny that another follows.
	cutNames = "truncated istruncated " + gapNames
	// Of those, these say that rows are missing, which no later page makes up for.
	gapNames      = "partial incomplete incompleteresults"
	previousNames = "prev previous prevpage previouspage hasprevious haspreviouspage"
	// Of those, these are everyday words too, whose value may be prose.
	everydayNames = "next prev previous more"
	// An unknown name speaks of another page if it has a word of cursorWords, or one of onwardWords and another, and no word but those and placeWords.
	cursorWords = "cursor bookmark scroll resume resumption continue continuation"
	onwardWords = "next after more remaining evaluated following"
	placeWords  = "from at with token key marker mark page batch chunk url uri href link offset index position start starting end search last record records results items rows features has is available"
	// Each of these says where the page begins. Some servers count from 0, and others from 1.
	startNames = "offset startindex page"
	// Each of these is false on any page but the last.
	lastNames = "endofrecords islast islastpage last complete"
	// plainNames are known to say nothing of another page.
	plainNames = "type features collections id name title description crs bbox timestamp numberreturned returned limit stacversion stacextensions conformsto xycoordinateresolution zcoordinateresolution " +
		"generated generatedat generator created createdat updated updatedat lastupdated modified lastmodified version api status url source license licence attribution copyright author publisher note notes comment disclaimer"
)

// paging is what one collection says of the answer that it belongs to.
type paging struct {
	total, pages   int64
	next, previous bool
	// gap is a member of gapNames that is set, on any page so far.
	gap string
	// counted is set if a total has a name that leaves no doubt.
	counted bool
	// strange is a member that has a value, and none of these names.
	strange string
	// onward is such a member whose words speak of another page, and ended is set if another member denies that there is one.
	onward string
	ended  bool
	// worded is a member of everydayNames with words for a value, which may be prose or the cursor of a server that pages by name.
	worded string
}

// read takes the members of an object, which lies at a depth and under a name, or is the collection.
func (p *paging) read(object gjson.Result, name string, depth int) {
	for member, value := range object.ForEach {
		k := key(member.Str)
		isSet := value.Type == gjson.True || value.Num > 0 || value.IsObject() && len(value.Map()) > 0 && value.Get("href").Raw != "null" ||
			value.Str != "" && !isOneOf(strings.ToLower(value.Str), "false no none null 0")
		switch {
		case k == "links" && value.IsArray():
			for _, link := range value.ForEach {
				p.readLink(link)
			}
		case isOneOf(k, pagingNames) && value.IsObject() && depth < 3:
			p.read(value, k, depth+1)
		case isOneOf(k, totalNames) || isOneOf(k, vagueTotalNames) && name != "properties":
			p.total, p.counted = max(p.total, value.Int()), p.counted || isOneOf(k, totalNames) && value.Int() > 0
		case name == "properties" && k != "exceededtransferlimit":
		case isOneOf(k, pageCountNames):
			p.pages = max(p.pages, value.Int())
		case isOneOf(k, everydayNames) && isSet && depth == 0 && isWording(value.Str) && !speaksOfPages(object):
			p.worded = member.Str
		case isOneOf(k, gapNames) && isSet:
			if p.next = true; p.gap == "" || k != "partial" { // the plainer word counts
				p.gap = member.Str
			}
		case isOneOf(k, nextNames):
			p.next, p.ended = p.next || isSet, p.ended || !isSet && !isOneOf(k, cutNames)
		case isOneOf(k, previousNames):
			p.previous = p.previous || isSet
		case isOneOf(k, startNames):
			p.previous = p.previous || value.Int() > 1
		case isOneOf(k, lastNames):
			p.next, p.ended = p.next || value.Type == gjson.False, p.ended || value.Type == gjson.True && k != "complete"
		case isSet && !isOneOf(k, plainNames):
			if p.strange = member.Str; leadsOnward(member.Str, value) || isLaterPage(cmp.Or(value.Str, value.Get("href").Str)) {
				p.onward = member.Str
			}
		}
	}
}

// speaksOfPages holds for a collection with a member that only a server of pages would write. A cursor beside that is no prose.
func speaksOfPages(collection gjson.Result) bool {
	for member, value := range collection.ForEach {
		if isOneOf(key(member.Str), totalNames+" "+pageCountNames+" "+nextNames+" "+previousNames+" "+startNames+" limit") && !isWording(value.Str) {
			return true
		}
	}
	return false
}

// leadsOnward holds for resume_from, _scroll_id and search_after, but not for next_update, nextId or a cursor that is a pointer.
func leadsOnward(name string, value gjson.Result) bool {
	words, others := wordsOf(name), onwardWords+" "+placeWords
	if hasWord(name, cursorWords) {
		others += " id " + cursorWords
	} else if len(words) == 1 || !hasWord(name, onwardWords) {
		return false
	}
	if len(words) == 1 && (isWording(value.Str) || strings.Contains(value.Str, " ") || value.IsObject() || value.IsBool()) {
		return false
	}
	return !slices.ContainsFunc(words, func(word string) bool { return !isOneOf(word, others) })
}

// isLaterPage holds for an address that asks for any page but the first, whatever its member is named.
func isLaterPage(text string) bool {
	address, err := url.Parse(text)
	if err != nil {
		return false
	}
	var numbered, sized bool // page=12 alone is also how many sites name an article
	for name, values := range address.Query() {
		n, _ := strconv.Atoi(values[0])
		switch k := key(name); {
		case isOneOf(k, "offset resultoffset skip startindex") && n > 1,
			isOneOf(k, "cursor cursormark pagetoken skiptoken nexttoken continuationtoken resumptiontoken") && !slices.Contains([]string{"", "*", "0", "-1"}, values[0]):
			return true
		case k == "page":
			numbered = n > 1
		case isOneOf(k, "limit perpage pagesize size"):
			sized = true
		}
	}
	return numbered && sized
}

// reportsFailure holds for a collection with a member by which its server says that it failed. One that streams can say so only after its records.
func reportsFailure(collection gjson.Result) bool {
	const failures = "error errors exception exceptions"
	for member, value := range collection.ForEach {
		k, said := key(member.Str), strings.ToLower(value.String())
		named := k == "timedout" || hasWord(member.Str, failures) &&
			!slices.ContainsFunc(wordsOf(member.Str), func(word string) bool {
				return !isOneOf(word, failures+" has is message messages msg text code report")
			})
		isSet := said != "" && !isOneOf(said, "false no none null 0 200 ok success")
		if value.Type == gjson.JSON { // JavaScript writes an Error as {}
			isSet = value.Get("0").Exists() || value.IsObject() && (len(value.Map()) > 0 || k == "error")
		}
		if named && isSet || k == "success" && said == "false" || k == "status" && isOneOf(said, "error failed failure") {
			return true
		}
	}
	return false
}

var proseStart = regexp.MustCompile(`^\pL\p{Ll}{2,}([ ,]|$)`)

// isWording holds for words, and not for an address, a cursor or a way to say true.
func isWording(text string) bool {
	return proseStart.MatchString(text) && !isOneOf(strings.ToLower(text), "true yes available remaining") && !strings.Contains(strings.ToLower(text), "page")
}

// readLink takes one of a collection's links. Its relation may be a list, or a URI that ends in the name.
func (p *paging) readLink(link gjson.Result) {
	if link.Get("href").Raw == "null" {
		return
	}
	for _, rel := range link.Get("rel").Array() {
		name := path.Base(strings.ToLower(rel.Str))
		p.next, p.previous = p.next || name == "next", p.previous || isOneOf(name, "prev previous")
	}
}

// claims is what the collections in a file say about whether it is whole. Several are taken for the pages of one answer, in order.
type claims struct {
	collections, records int64
	// paging has the largest counts that any collection gave, and next is about the last alone.
	paging
	// lacking stays once it is set.
	lacking error
	// first has the members of the first collection, and sudden those that later ones have had besides. See noteMembers.
	first, sudden map[string]bool
	// only is the file's one value, if it has no more and no collection. It may be a page whose list has a name that an import does not know.
	only string
}

func (c *claims) add(e *envelope) {
	members := gjson.Parse(e.json)
	c.collections, c.records, c.next = c.collections+1, c.records+int64(e.records), false
	c.strange, c.onward, c.ended = "", "", false
	c.noteMembers(members)
	if c.read(members, "", 0); c.counted || members.Get("coverage.status").Exists() { // either says whether it is whole
		c.strange, c.onward = "", ""
	}
	switch status := members.Get("coverage.status").Str; {
	case status != "" && status != "complete":
		c.lacking = fmt.Errorf("the file says that its coverage is %.20q", status)
	case members.Get("missing_archives.0").Exists(): // the map page writes it
		c.lacking = errors.New("the file says that archives are missing from it")
	case reportsFailure(members):
		c.lacking = errors.New("the file has an error beside its records")
	case members.Get("numberReturned").Int() > int64(e.records):
		c.lacking = fmt.Errorf("the file says that it has %d records where it has %d", members.Get("numberReturned").Int(), e.records)
	case c.collections == 1 && c.previous:
		c.lacking = errors.New("the file says that a page comes before it")
	}
}

// noteMembers keeps the members by which a page differs from the first, each with whether the latest page has it too. One
// that only pages in the middle have, such as a message, may be how their server says that they lack records.
func (c *claims) noteMembers(page gjson.Result) {
	const mostKept = 100
	if c.first == nil {
		c.first, c.sudden = map[string]bool{}, map[string]bool{}
	}
	for name := range c.sudden {
		c.sudden[name] = false
	}
	for member, value := range page.ForEach {
		var p paging
		p.read(gjson.Parse("{"+member.Raw+":"+value.Raw+"}"), "", 0)
		switch name := strings.Clone(member.Str); {
		case (p.strange == "" || p.onward != "") && (!p.next || !isOneOf(key(name), cutNames)):
		case c.collections == 1:
			c.first[name] = true
		case !c.first[name] && len(c.sudden) < mostKept:
			c.sudden[name] = true
		}
	}
}

// oddMember returns one that neither the first page has nor the last, or "".
func (c *claims) oddMember() (odd string) {
	for name, onLast := range c.sudden {
		if !onLast {
			odd = max(odd, name)
		}
	}
	return odd
}

func hasListOfObjects(object gjson.Result) bool {
	for _, value := range object.ForEach {
		if value.IsArray() && value.Get("0").IsObject() {
			return true
		}
	}
	return false
}

// partial returns how a file says that it is not whole, in its collections or above its header, or nil.
func (c *claims) partial(f format) error {
	if only := gjson.Parse(c.only); only.IsObject() && only.Get("type").Str != "Feature" && hasListOfObjects(only) {
		c.read(only, "", 0)
		c.total, c.pages = 0, 0 // a record may count things of its own
	}
	var said error
	switch t, isTable := f.(*table); {
	case isTable && t.notes.part() != "":
		said = fmt.Errorf("a line above the header says %.60q", t.notes.part())
	case c.next:
		said = errors.New("the file says that more records follow, on another page")
	case c.gap != "":
		said = fmt.Errorf("a page says by its member %.60q that it lacks records", c.gap)
	case c.oddMember() != "" && !c.counted:
		said = fmt.Errorf("only a page in the middle has the member %.60q, by which it may say that it lacks records", c.oddMember())
	case c.total > c.records:
		said = fmt.Errorf("the file says that it has only %d of %d records", c.records, c.total)
	case c.pages > c.collections:
		said = fmt.Errorf("the file says that it has only %d of %d pages", c.collections, c.pages)
	case c.onward != "" && !c.ended && c.pages == 0:
		said = fmt.Errorf("its member %.60q may lead to another page", c.onward)
	}
	return cmp.Or(c.lacking, said)
}

// partByHeaders returns how a web server has said that some rows are not all, or nil.
func (im *File) partByHeaders(rows int) error {
	switch {
	case im.Fetched.Total > rows:
		return fmt.Errorf("the server says that it has sent only %d of %d records", rows, im.Fetched.Total)
	case im.Fetched.Preceded:
		return errors.New("the server says that a page comes before the first")
	case im.Fetched.Shifted && !im.Vouched:
		return errors.New("the server's Content-Range begins after the first row. If the answer is whole, sync it with --whole")
	case im.Fetched.Continued && (im.Fetched.Pages == 1 || im.Fetched.Total != rows): // the total of an only page may be its own
		return errors.New("the server says that another page follows, but gives no link to it. If the answer is whole, save it and sync the file")
	}
	return nil
}
