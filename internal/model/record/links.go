package record

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/rawjson"
)

// nowhere is the href of a stored asset or link that has none.
const nowhere = `"about:blank"`

func appendAssetFlaws(flaws []flaw, name string, asset gjson.Result) []flaw {
	if asset.IsObject() {
		before := len(flaws)
		flaws = appendTargetFlaws(flaws, "", asset, false)
		for i := range flaws[before:] {
			flaws[before+i].why = fmt.Sprintf("asset %.80q", name) + flaws[before+i].why
		}
		return flaws
	}
	mended := `{"href":` + nowhere + `,"value":` + asset.Raw + "}"
	if isHref(asset) {
		mended = `{"href":` + asset.Raw + "}"
	}
	return append(flaws, flaw{replace(asset, mended), fmt.Sprintf(`asset %.80q must be an object with an "href"`, name)})
}

// appendTargetFlaws checks the href of an asset or link, and the rel of a link. Each is checked wherever it repeats.
func appendTargetFlaws(flaws []flaw, what string, target gjson.Result, needsRel bool) []flaw {
	const related, noHref, noRel = `"related"`, ` needs an "href" that is a URL or a path`, ` needs a "rel" that is a string`
	hasHref, hasRel, comma := false, !needsRel, ""
	for key, v := range target.ForEach {
		switch comma = ","; {
		case key.Str == "href":
			if hasHref = true; !isHref(v) {
				flaws = append(flaws, flaw{replace(v, nowhere+`,"value":`+v.Raw), what + noHref})
			}
		case key.Str == "rel" && needsRel:
			if hasRel = true; v.Type != gjson.String {
				flaws = append(flaws, flaw{replace(v, related), what + noRel})
			}
		}
	}
	end := target.Index + len(target.Raw) - 1
	if !hasHref {
		flaws, comma = append(flaws, flaw{edit{end, end, comma + `"href":` + nowhere}, what + noHref}), ","
	}
	if !hasRel {
		flaws = append(flaws, flaw{edit{end, end, comma + `"rel":` + related}, what + noRel})
	}
	return flaws
}

// isPlainTarget holds for most assets and links: those that surely have no flaw, and no href to resolve.
func (p *parser) isPlainTarget(target *rawjson.Node, needsRel bool) bool {
	if !p.Value(target).IsObject() {
		return false
	}
	hasHref, hasRel := false, !needsRel
	for m := range p.Within(target) {
		switch p.Name(m) {
		case "href":
			href := p.TextIn(m, &p.unescaped)
			if hasHref = true; !hasScheme(href) || strings.IndexByte(href, '[') >= 0 || strings.IndexByte(href, ']') >= 0 {
				return false
			}
		case "rel":
			if hasRel = true; !p.Value(m).IsString() {
				return false
			}
		}
	}
	return hasHref && hasRel
}

// hasScheme is a quick test for the usual ones, which are small letters and digits.
func hasScheme(href string) bool {
	i := 0
	for i < len(href) && (href[i]-'a' < 26 || i > 0 && href[i]-'0' < 10) {
		i++
	}
	return i > 0 && i < len(href) && href[i] == ':'
}

// isHref takes any text but one with brackets round something other than an IPv6 host, which parsers of URLs reject.
func isHref(v gjson.Result) bool {
	if !strings.ContainsAny(v.Str, "[]") {
		return v.Str != ""
	}
	authority := splitURL(v.Str).authority
	u, err := url.Parse(authority)
	return !strings.ContainsAny(authority, "[]") || err == nil && strings.HasPrefix(u.Host, "[")
}

// urlParts are the parts of a URL as they are written, with their delimiters. Package url would
// escape them anew, which changes the meaning of a file's path or a bucket's key.
type urlParts struct{ scheme, authority, path, rest string }

var urlPattern = regexp.MustCompile(`(?s)^([a-zA-Z][a-zA-Z0-9+.-]*:)?(//[^/?#]*)?([^?#]*)(.*)`)

func splitURL(text string) urlParts {
	m := urlPattern.FindStringSubmatch(text)
	return urlParts{m[1], m[2], m[3], m[4]}
}

func (base urlParts) resolve(ref urlParts) string {
	if ref.authority != "" {
		return base.scheme + ref.authority + ref.path + ref.rest
	}
	path := (&url.URL{Path: base.path}).ResolveReference(&url.URL{Path: ref.path}).Path
	return base.scheme + base.authority + path + ref.rest
}

// ownAddress returns a Feature's self link, if it is absolute and not one that a node made.
func ownAddress(list rawjson.Value) (_ urlParts, ok bool) {
	var links []rawjson.Value
	for _, link := range list.Members() {
		links = append(links, link)
	}
	for i, link := range links {
		if link.Get("rel").Text() != "self" {
			continue
		}
		href := link.Get("href").Text()
		if i == 0 && len(links) > 1 && links[1].Get("rel").Text() == "parent" && strings.HasPrefix(href, links[1].Get("href").Text()+"/items/") {
			return urlParts{}, false // as AppendItem begins
		}
		base := splitURL(href)
		return base, base.authority != "" || strings.HasPrefix(base.path, "/")
	}
	return urlParts{}, false
}

// resolveHrefs makes the relative hrefs in the text of a list of links, or of the assets, absolute.
// They are relative to the record's self link, which the node replaces with its own.
// It gives up once they come to more than a record may have.
func resolveHrefs(targets string, base urlParts) (string, error) {
	var edits []edit
	room := MaxSize
	for _, target := range gjson.Parse(targets).ForEach {
		for key, v := range target.ForEach {
			if key.Str != "href" || v.Str == "" || hasScheme(v.Str) {
				continue
			}
			if ref := splitURL(v.Str); ref.scheme == "" {
				href := gjson.AppendJSONString(nil, base.resolve(ref))
				// An href that climbs out of a long path is short, and as much work.
				if room -= max(len(href), len(base.path)/4); room < 0 {
					return "", fmt.Errorf("%w, once its relative hrefs are made absolute", errTooLarge)
				}
				edits = append(edits, replace(v, string(href)))
			}
		}
	}
	if edits == nil {
		return targets, nil
	}
	return string(edited([]byte(targets), edits)), nil
}
