package thesaurus

import (
	"fmt"
	"strings"
	"testing"
)

const wantedSets = `"fishing vessel","F/V","bateau de pêche"` + "\n" + `"gulfweed","Sargassum ""sp."", drifting"` + "\n"

// files all say wantedSets.
var files = map[string]string{
	"CSV": "\ufefffishing vessel, F/V,bateau de pêche,,F/V\r\nalone\n\ngulfweed,\"Sargassum \"\"sp.\"\", drifting\"",
	"Turtle": `# A scheme, with a comma
@prefix s: <http://www.w3.org/2004/02/skos/core#> . PREFIX xl: <http://www.w3.org/2008/05/skos-xl#>
@base <http://example.org/> . @prefix : <terms/> .
:fv a s:Concept ; s:prefLabel "fishing vessel"@en-GB ; s:broader :ship ;; s:notation 1.5, true, ( 1 [ a :x ] ) ;
	s:definition """Two "lines", # and
no comment""" ; s:altLabel 'F/V'^^:text ; s:exactMatch <http://example.org/fr/1>.
@prefix own: <#> . <fr/1> s:exactMatch <#fr> . own:fr s:hiddenLabel "bateau de p\u00EAche"@fr.
:ship s:prefLabel "ship" .
[ s:prefLabel '''gulfweed''' ; xl:altLabel [ xl:literalForm "Sargassum \"sp.\", drifting" ] ] . # end`,
	"N-Triples": strings.NewReplacer("L", "<http://www.w3.org/2004/02/skos/core#altLabel>").Replace(`<a:1> L "fishing vessel"@en .
_:g L "gulfweed" .
<a:1> L "F/V" .
<a:1> L "bateau de pêche" .
_:g L "Sargassum \"sp.\", drifting" .`),
	"RDF/XML": `<?xml version="1.0"?><!DOCTYPE rdf:RDF [<!ENTITY s "http://www.w3.org/2004/02/skos/core#">]>
<rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#" xmlns="&s;" xmlns:s="&s;" xmlns:xl="http://www.w3.org/2008/05/skos-xl#" xml:base="http://example.org/t">
<Concept rdf:ID="fv" s:prefLabel="fishing vessel"><broader><Concept><prefLabel>ship</prefLabel></Concept></broader>
	<altLabel xml:lang="en">F/V</altLabel><exactMatch rdf:resource="fr"/></Concept>
<rdf:Description rdf:about="http://example.org/fr"><prefLabel>bateau de p&#xEA;che</prefLabel><exactMatch rdf:resource="#fv"/></rdf:Description>
<Concept><prefLabel>gulfweed</prefLabel><xl:altLabel rdf:parseType="Resource"><xl:literalForm>Sargassum "sp.", drifting</xl:literalForm></xl:altLabel></Concept>
</rdf:RDF>`,
}

func TestEachSyntaxGivesTheSameSets(t *testing.T) {
	for name, file := range files {
		if got, err := Read([]byte(file)); err != nil || string(got.CSV()) != wantedSets {
			t.Errorf("%s: %v\n%s", name, err, got.CSV())
		}
	}
}

func TestEquivalenceDoesNotChain(t *testing.T) {
	read, _ := Read([]byte("bank,shore\nBank,lender\nshore,coast"))
	if got := fmt.Sprint(read.Equivalents([]string{"bank"})); got != "[{bank} {shore} {Bank} {lender}]" {
		t.Error(got)
	}
}

func numbered(n int, format string) string {
	var b strings.Builder
	for i := range n {
		fmt.Fprintf(&b, format, i)
	}
	return b.String()
}

func TestBadFilesAreRefused(t *testing.T) {
	const prefix = "@prefix : <a:> .\n"
	for _, c := range [][2]string{
		{"a\nb", "no two equivalent terms"}, {"ship, large;Schiff\nboat;Boot", "line 2: part"}, {"a\tb\n2,4-D\tc", "tabs"},
		{"a,\"b", "line 1"}, {"caf\xe9,b", "UTF-8"}, {`{"@graph": [1,2]}`, "JSON"},
		{"a,b\n" + numbered(MaxSet+1, "t%d,"), "line 2"}, {"a," + strings.Repeat("b ", MaxTermWords+1), "words"},
		{strings.Repeat("a,b,c,d,e\n", MaxTerms/5+1), "500000 terms"}, {strings.Repeat(" ", MaxSize+1), "32 MiB"},
		{prefix + ":a :b x:c .", `line 2: the prefix "x:"`}, {prefix + `:a :b "c .`, "closing"}, {prefix + ":a :b :c", "missing"},
		{prefix + strings.Repeat("[ :a ", 100), "nested"}, {`<a b="">` + strings.Repeat("<a>", 100), "nested"},
		{`<?xml version="1.0"?><a><b>`, "EOF"}, {`<!DOCTYPE a [<!ENTITY e SYSTEM "other.txt">]><a>&e;</a>`, "entity"},
		{`<!DOCTYPE a [<!ENTITY e "` + strings.Repeat("x", 1<<16) + `">]><a>` + strings.Repeat("&e;", 1<<12), "stand for"},
	} {
		if _, err := Read([]byte(c[0])); err == nil || !strings.Contains(err.Error(), c[1]) {
			t.Errorf("%.60q: %v; want %q", c[0], err, c[1])
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, file := range files {
		f.Add([]byte(file))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		if read, err := Read(file); err == nil {
			if again, err := Read(read.CSV()); err != nil || again.terms != read.terms && !strings.Contains(string(read.CSV()), "\r\n") {
				t.Errorf("its CSV is another thesaurus: %v\n%s", err, read.CSV())
			}
		}
	})
}

func BenchmarkRead100000Terms(b *testing.B) {
	for name, file := range map[string]string{
		"CSV": numbered(25_000, "word%[1]d,two words%[1]d,côte%[1]d,Küste%[1]d\n"),
		"Turtle": "@prefix s: <" + skos + "> .\n" + numbered(25_000,
			`<http://example.org/%[1]d> a s:Concept; s:prefLabel "word%[1]d"@en, "côte%[1]d"@fr, "Küste%[1]d"@de; s:altLabel "two words%[1]d"@en .`+"\n"),
		"XML": `<r:RDF xmlns:r="` + rdf + `" xmlns="` + skos + `">` + numbered(25_000, `<Concept r:about="http://example.org/%[1]d"><prefLabel xml:lang="en">word%[1]d</prefLabel>`+
			`<prefLabel xml:lang="fr">côte%[1]d</prefLabel><prefLabel xml:lang="de">Küste%[1]d</prefLabel><altLabel>two words%[1]d</altLabel></Concept>`) + "</r:RDF>",
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if read, err := Read([]byte(file)); err != nil || read.terms != 100_000 {
					b.Fatal(err)
				}
			}
		})
	}
}
