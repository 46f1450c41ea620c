package spreadsheet

import (
	"archive/zip"
	"bytes"
	"testing"
)

func TestAPartThatFailsItsChecksumIsRefused(t *testing.T) {
	var packed bytes.Buffer
	w := zip.NewWriter(&packed)
	part, err := w.CreateHeader(&zip.FileHeader{Name: "xl/styles.xml", Method: zip.Store})
	if err == nil {
		_, err = part.Write([]byte(`<numFmt formatCode="0 West"/>`))
	}
	if err != nil || w.Close() != nil {
		t.Fatal(err)
	}
	for word, sound := range map[string]bool{"West": true, "Vest": false} {
		file := bytes.Replace(packed.Bytes(), []byte("West"), []byte(word), 1)
		r, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
		if err != nil {
			t.Fatal(err)
		}
		if err := decodePart(r.File[0], new(struct{})); (err == nil) != sound {
			t.Errorf("with %s, the error is %v", word, err)
		}
	}
}
