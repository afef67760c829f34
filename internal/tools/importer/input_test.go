package importer

import (
	"bytes"
	"compress/gzip"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/forestamp/forestamp/internal/txn"
)

func readAllRecords(text string, options InputOptions) (records []Record, err error) {
	source, err := NewSource(strings.NewReader(text), options)
	for err == nil {
		var record Record
		if record, err = source.ReadRecord(); err == io.EOF {
			return records, nil
		}
		records = append(records, record)
	}
	return nil, err
}

func compressText(t *testing.T, text string) string {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, text)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.String()
}

func TestSourceAcceptsEachFormatAndEncoding(t *testing.T) {
	const lines = `{"key": "é", "value": "a\nb"}` + "\n" + `{"valueBytes": "/wA=", "key": "b", "version": "7"}` + "\n" + `{"key": "c", "value": ""}`
	const table = "key,value,valueBytes\né,\"a\nb\",\nb,,_wA\nc,,"
	for _, text := range []string{
		lines, strings.ReplaceAll(lines, "\n", " \r\n\r\n\t"), "[" + strings.ReplaceAll(lines, "\n", ",") + "]",
		"\n[\n" + strings.NewReplacer("\n", ",\n", ", ", ",\n  ").Replace(lines) + "\n]",
		table, strings.ReplaceAll(table, ",", "\t"), ";;\r\n" + strings.NewReplacer(",", ";", "\n", "\r\n", "key", `"Key"`).Replace(table) + "\r\n;;\r\n",
		",value_bytes,value,key,\n0,,\"a\nb\",é,\n1,/wA=,,b\n2,,,c",
	} {
		utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		require.NoError(t, err)
		for _, variant := range []string{text, "\ufeff" + text + "\n", utf16, compressText(t, utf16), compressText(t, text[:9]) + compressText(t, text[9:])} {
			records, err := readAllRecords(variant, InputOptions{IsVerbatim: !strings.Contains(text, "{")}) // Only CSV needs it for an empty value.
			require.NoError(t, err, text)
			require.Equal(t, []Record{{"é", []byte("a\nb")}, {"b", []byte{0xff, 0}}, {"c", []byte{}}}, records, text)
		}
	}
}

func TestJSONValuesKeepEveryDigit(t *testing.T) {
	for value, expected := range map[string]string{
		"100": "100", "-9223372036854775807": "-9223372036854775807", "100.0": "100", "-1.5e3": "-1500", "12.50": "12.50",
		"1.00000000000000000001": "1.00000000000000000001", "true": "true", `{"name": "a b", "tags": [1, 2]}`: `{"name":"a b","tags":[1,2]}`,
	} {
		records, err := readAllRecords(`{"key": 7, "value": `+value+`}`, InputOptions{})
		require.NoError(t, err)
		require.Equal(t, []Record{{"7", []byte(expected)}}, records)
	}
}

func TestJSONNamesBadLine(t *testing.T) {
	for line, expected := range map[string]string{
		`{"key": "a", "vlaue": "b"}`:                    `line 3: unknown field "vlaue"`,
		`{"key": "a", "value": 1.2e18}`:                 "line 3: the floating-point number 1.2e18 may have lost digits",
		`{"key": "a", "value": null}`:                   `line 3: "value" is missing`,
		`{"value": "b"}`:                                `line 3: "key" is missing`,
		`{"key": "a", "key": "b", "value": ""}`:         "line 3: duplicate",
		`{"key": "a", "Key": "b", "value": ""}`:         "line 3: duplicate",
		`{"key": "a", "value": "", "valueBytes": "YQ"}`: "line 3: the record has both",
		`{"key": "a", "valueBytes": "?"}`:               `line 3: "valueBytes": illegal base64`,
		"{\"key\": \"\xe9\", \"value\": \"\"}":          "line 3: invalid UTF-8",
		`[`:                                             "line 3: unexpected EOF",
		`[["a", "b"]]`:                                  `line 3: found "[", expected an object`,
		`{"key": "a", "value": "` + strings.Repeat("v", txn.MaxValueBytes+1) + `"}`: "line 3: value has 1048577 bytes",
		`{"key": "` + strings.Repeat("v", 2*maxRecordBytes):                         "line 3: the record is longer",
	} {
		_, err := readAllRecords("\ufeff"+`{"key": "a", "value": "b"}`+"\n\n"+line, InputOptions{})
		require.ErrorContains(t, err, expected)
	}
}

func TestCSVNamesBadLine(t *testing.T) {
	for text, expected := range map[string]string{
		"{a}/balance,100":                             `line 1: unknown field "{a}/balance"`,
		"key,value,owner":                             `line 1: unknown field "owner"`,
		"key,value,Value":                             `line 1: column "Value" occurs twice`,
		"key,value\n\na,1,000":                        `line 3: column 3 holds "000"`,
		"key,value\ra,1\rb,2\r":                       "line 1 ends with a CR",
		"key,value\r\r\na,b\r\r\n":                    "line 1 ends with a CR",
		"k\x00e\x00y\x00":                             "UTF-16 without a byte order mark",
		"key,version":                                 "line 1: the key column or the value column is missing",
		"key,value\na,1\n\ufeffValue,Key\n2,b":        "line 3: the row is a second header",
		"key,value,version\na,1,7\nversion,key,value": "line 3: the row is a second header",
		"key,value,version\na,7":                      "line 2: the row has 2 cells, and the header has 3",
		"\ufeffkey,value\na,\xe9":                     "line 2: invalid UTF-8",
		"key,value\na,":                               "line 2: the value is empty",
		"key,value\na":                                `line 2: "value" is missing`,
		"key,value\na,\xe9":                           "line 2: invalid UTF-8",
		"key,value\na ,1":                             `line 2: key "a " begins or ends with a space`,
		"key,value\na,\"1\nb,2\n":                     `line 2: extraneous or missing "`,
		"key,value\na,\"" + strings.Repeat("v\n", maxRecordBytes): "line 2: the record is longer",
	} {
		_, err := readAllRecords(text, InputOptions{})
		require.ErrorContains(t, err, expected)
	}
}

func TestCSVRefusesFormattedNumbersUnlessVerbatim(t *testing.T) {
	for _, value := range []string{"1,000", "1.000", "1\u202f000", "100.0", "1.23E+15", "$100", "(100)", "−5", " 100", "3e4", "7.5E12", "+2,500", "HK$ 9", "CHF 20", "1 000 kr", "１５",
		"1 000 SEK", "1 000,50", "-12 345 678.9 PLN", "1 000,50 €", "1 000 Ft", "1 000 руб.", "1 000,-", "1 000:-", "1 000 SEK-", "1,000 SEK", "100.00 CAD", "1 000 m2",
		"100 CAD-", "(1,000 CAD)", "1.000,00- CAD", "1\u00a0000\u00a0$\u00a0CAD", "1 000 m3/h", "1 000 €/m2", "1 000 kg CO2", "10 500 sword v2"} {
		text := "key,value\na,\"" + value + "\"\nb,100 gold\nc,12.5\nd,-007\ne,+5\nf,5 EUR\ng,5 RED BOX\nh,100 USD NET"
		_, err := readAllRecords(text, InputOptions{})
		require.ErrorContains(t, err, "line 2: value", value)
		records, err := readAllRecords(text, InputOptions{IsVerbatim: true})
		require.NoError(t, err)
		require.Equal(t, value, string(records[0].Value))
		_, err = readAllRecords(strings.Replace(text, value, "1000", 1), InputOptions{})
		require.NoError(t, err)
	}
}

func TestSecondCSVHeaderWithAnUnknownNameInTheKeyColumnIsRefused(t *testing.T) {
	for _, isVerbatim := range []bool{false, true} {
		_, err := readAllRecords("key,value,note\na,1,x\nid,key,value\n7,b,2\n", InputOptions{IgnoresUnknownFields: true, IsVerbatim: isVerbatim})
		require.ErrorContains(t, err, "line 3: the row is a second header")
	}
}

func TestInvalidUTF16IsRefusedAfterTheEarlierRecords(t *testing.T) {
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		encodeText := func(text string) string {
			encoded, err := unicode.UTF16(order, unicode.IgnoreBOM).NewEncoder().String(text)
			require.NoError(t, err)
			return encoded
		}
		pair := encodeText("😀")
		for _, valid := range []string{"\ufffd", strings.Repeat("a😀", bufferBytes)} {
			for _, start := range []string{"key,value\na," + valid + "\n", `{"key": "a",` + "\n" + `"value": "` + valid + `"}` + "\n" + `{"key": "`} {
				for _, end := range []string{pair[:1], pair[:2], pair[:2] + encodeText(",1\n"), pair[2:] + pair[2:]} {
					source, err := NewSource(strings.NewReader(encodeText("\ufeff"+start)+end), InputOptions{})
					require.NoError(t, err)
					record, err := source.ReadRecord()
					require.NoError(t, err)
					require.Equal(t, Record{"a", []byte(valid)}, record)
					_, err = source.ReadRecord()
					require.ErrorContains(t, err, "line 3: invalid UTF-16")
				}
			}
		}
	}
}

func TestTruncatedGzipIsAnError(t *testing.T) {
	for _, text := range []string{strings.Repeat(`{"key": "a", "value": "b"}`+"\n", 10_000), "key,value\n" + strings.Repeat("a,b\n", 50_000), "key,value\na,b\n"} {
		compressed := compressText(t, text)
		for _, missingBytes := range []int{1, 8, 12} {
			_, err := readAllRecords(compressed[:len(compressed)-missingBytes], InputOptions{})
			require.Error(t, err)
		}
	}
}

func TestUnknownFieldsAreIgnoredOnRequest(t *testing.T) {
	for _, text := range []string{`{"id": 1e99, "key": "a", "tags": [{}], "value": "b"}`, "id,key,note,value\n1,a,,b"} {
		records, err := readAllRecords(text, InputOptions{IgnoresUnknownFields: true})
		require.NoError(t, err)
		require.Equal(t, []Record{{"a", []byte("b")}}, records)
	}
}

func TestUnsupportedBinaryFormatIsNamed(t *testing.T) {
	for text, expected := range map[string]string{
		"PK\x03\x04\x14\x00\x00\x00\x08\x00": "the input is a ZIP archive or a spreadsheet, expected JSON or CSV",
		"\x28\xb5\x2f\xfd\x04\x58":           "the input is compressed with zstd",
	} {
		_, err := readAllRecords(text, InputOptions{})
		require.ErrorContains(t, err, expected)
	}
}

func TestCSVRowOfSpacesIsARecord(t *testing.T) {
	const text = " , \nkey,value\n,\n  \n\" \",\"  \"\n\t,\na,b\n"
	_, err := readAllRecords(text, InputOptions{})
	require.ErrorContains(t, err, `line 5: key " " begins or ends with a space`)
	records, err := readAllRecords(text, InputOptions{IsVerbatim: true})
	require.NoError(t, err)
	require.Equal(t, []Record{{" ", []byte("  ")}, {"\t", []byte{}}, {"a", []byte("b")}}, records)
	_, err = readAllRecords("key,value\n, \n", InputOptions{IsVerbatim: true})
	require.ErrorContains(t, err, "line 2: ")
}

func TestGzipThatEndsWithinALaterMemberIsAnError(t *testing.T) {
	var member bytes.Buffer
	writer := gzip.NewWriter(&member)
	writer.Name, writer.Comment = "records.jsonl", "comment"
	_, err := io.WriteString(writer, `{"key": "key", "value": "value"}`+"\n")
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	for length := 1; length < member.Len(); length++ {
		source, err := NewSource(strings.NewReader(member.String()+member.String()[:length]), InputOptions{})
		for err == nil {
			_, err = source.ReadRecord()
		}
		require.ErrorContains(t, err, "unexpected EOF", "length %d", length)
	}
}

func TestByteOrderMarkOfAConcatenatedFileIsRefused(t *testing.T) {
	for _, header := range []string{"key,value", "value,key"} {
		for _, isVerbatim := range []bool{false, true} {
			source, err := NewSource(strings.NewReader("\ufeff"+header+"\n\ufeffa,b\n"), InputOptions{IsVerbatim: isVerbatim})
			require.NoError(t, err)
			if _, err = source.ReadRecord(); isVerbatim {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, `line 2: "\ufeffa" begins with a byte order mark`)
			}
		}
	}
}

func TestByteOrderMarkAfterALastRowWithoutALineEndIsRefused(t *testing.T) {
	for _, header := range []string{"key,value", "value,key"} {
		source, err := NewSource(strings.NewReader(header+"\na,100\ufeff"), InputOptions{})
		require.NoError(t, err)
		_, err = source.ReadRecord()
		require.ErrorContains(t, err, `line 2: "100\ufeff" ends with a byte order mark`)
	}
}

func TestDelimiterLineOfExcelIsSkipped(t *testing.T) {
	for _, text := range []string{"sep=;\r\nkey;value\r\na;b,c\r\n", "\ufeff\"sep=,\"\nkey,value\na,\"b,c\"\n", "sep=\t\nkey\tvalue\na\tb,c\n"} {
		records, err := readAllRecords(text, InputOptions{})
		require.NoError(t, err, text)
		require.Equal(t, []Record{{"a", []byte("b,c")}}, records)
	}
}

func TestPipeThatEndsWithinARowOfCSVIsRefused(t *testing.T) {
	for _, rowCount := range []int{0, 1, 2000, bufferBytes} {
		text := "key,value\n" + strings.Repeat("a,1234\n", rowCount) + "b,12"
		source, err := NewSource(strings.NewReader(text), InputOptions{IsPipe: true})
		require.NoError(t, err)
		for range rowCount {
			_, err := source.ReadRecord()
			require.NoError(t, err)
		}
		_, err = source.ReadRecord()
		require.ErrorContains(t, err, "the row has no line end")
		for _, complete := range []string{text + "\n", text + "\r\n", compressText(t, text)} {
			records, err := readAllRecords(complete, InputOptions{IsPipe: true})
			require.NoError(t, err)
			require.Len(t, records, rowCount+1)
		}
	}
}
