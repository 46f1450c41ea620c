// The same measure as main.go, by the analyzers that OpenSearch names after each language.
//
//   java -cp lucene-core.jar:lucene-analyzers-common.jar experiments/recall/Lucene.java CAPTIONS_FOLDER experiments/recall/unseen.csv
import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.zip.GZIPInputStream;
import org.apache.lucene.analysis.*;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

class Lucene {
  static Set<String> terms(Analyzer analyzer, String text) throws IOException {
    var terms = new HashSet<String>();
    try (TokenStream stream = analyzer.tokenStream("", text)) {
      var term = stream.addAttribute(CharTermAttribute.class);
      for (stream.reset(); stream.incrementToken(); ) terms.add(term.toString());
      stream.end();
    }
    return terms;
  }

  static List<Set<String>> captions(String folder, String code, Analyzer analyzer) throws IOException {
    var all = new ArrayList<Set<String>>();
    try (var file = new GZIPInputStream(Files.newInputStream(Path.of(folder, code + ".txt.gz")))) {
      for (String line : new String(file.readAllBytes(), "UTF-8").split("\n")) all.add(terms(analyzer, line));
    }
    return all;
  }

  public static void main(String[] args) throws IOException {
    String[] codes = {"en", "de", "fr", "cs"};
    Analyzer[] analyzers = {
      new org.apache.lucene.analysis.en.EnglishAnalyzer(), new org.apache.lucene.analysis.de.GermanAnalyzer(),
      new org.apache.lucene.analysis.fr.FrenchAnalyzer(), new org.apache.lucene.analysis.cz.CzechAnalyzer(),
    };
    var english = captions(args[0], "en", new org.apache.lucene.analysis.core.SimpleAnalyzer());
    for (int column = 0; column < codes.length; column++) {
      var own = captions(args[0], codes[column], analyzers[column]);
      double right = 0, found = 0, both = 0;
      for (String row : Files.readAllLines(Path.of(args[1]))) {
        String[] noun = row.split(",");
        var wanted = terms(analyzers[column], noun[column]);
        var truth = List.of(noun[0], noun[0] + "s", noun[0] + "es");
        for (int i = 0; i < english.size(); i++) {
          boolean isRight = !Collections.disjoint(truth, english.get(i)), isFound = !Collections.disjoint(wanted, own.get(i));
          if (isRight) right++;
          if (isFound) found++;
          if (isRight && isFound) both++;
        }
      }
      System.out.printf("| %s | %.0f / %.0f |%n", codes[column], 100 * both / right, 100 * both / found);
    }
  }
}
