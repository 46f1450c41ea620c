package tree

import (
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	linkTarget  = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

// linksOf returns the relative links of a page, with paths from the repository's root.
func linksOf(t *testing.T, page string) (links []*url.URL) {
	t.Helper()
	prose := codeSpan.ReplaceAllString(codeBlock.ReplaceAllString(read(t, page), ""), "")
	for _, m := range linkTarget.FindAllStringSubmatch(prose, -1) {
		link, err := url.Parse(m[1])
		switch {
		case err != nil:
			t.Errorf("%s: %v", page, err)
		case link.IsAbs():
		case link.Path == "":
			links = append(links, &url.URL{Path: page, Fragment: link.Fragment})
		default:
			links = append(links, &url.URL{Path: path.Join(path.Dir(page), link.Path), Fragment: link.Fragment})
		}
	}
	return links
}

// anchorsOf returns the names that GitHub gives to the headings of a page.
func anchorsOf(t *testing.T, page string) (anchors []string) {
	t.Helper()
	for _, m := range heading.FindAllStringSubmatch(codeBlock.ReplaceAllString(read(t, page), ""), -1) {
		words := punctuation.ReplaceAllString(linkTarget.ReplaceAllString(m[1], ""), "")
		first := strings.ReplaceAll(strings.ToLower(words), " ", "-")
		anchor := first
		for n := 1; slices.Contains(anchors, anchor); n++ {
			anchor = fmt.Sprintf("%s-%d", first, n)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

func TestEveryRelativeLinkResolves(t *testing.T) {
	for _, page := range filesUnder(t, ".", ".md") {
		for _, link := range linksOf(t, page) {
			if _, err := fs.Stat(repository, link.Path); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, link.Path)
			} else if link.Fragment != "" && path.Ext(link.Path) == ".md" && !slices.Contains(anchorsOf(t, link.Path), link.Fragment) {
				t.Errorf("%s links to %s, which is no heading", page, link)
			}
		}
	}
}

func TestEveryEntryOfTheJournalIsIndexed(t *testing.T) {
	indexed := map[string]bool{}
	for _, index := range []string{"journal/README.md", "journal/bugs/README.md"} {
		indexed[index] = true
		for _, link := range linksOf(t, index) {
			indexed[link.Path] = true
		}
	}
	for _, entry := range filesUnder(t, "journal", ".md") {
		if !indexed[entry] {
			t.Errorf("%s is not in %s/README.md", entry, path.Dir(entry))
		}
	}
}
