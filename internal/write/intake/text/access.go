package text

import (
	"net/http"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// readRequest reads the line of an access log, whose mark is a quoted request:
//
//	client - user [time] "GET /path HTTP/1.1" status bytes "referer" "user agent"
//
// Servers add and leave out columns, so each part but the request is optional. Some write the status
// before the request, and then a number after the request is no status.
func (r *Reader) readRequest(text string) bool {
	open := findRequest(text)
	if open < 0 {
		return false
	}
	request, rest, ok := cutQuoted(text[open:])
	if !ok {
		return false
	}
	before := text[:open]
	method, target, _ := strings.Cut(request, " ")
	space := strings.LastIndex(target, " HTTP/")
	status, afterStatus := cutColumn(strings.TrimPrefix(rest, " status:"))
	if space < 0 && !isStatus(status) {
		return false
	}

	r.readClient(before)
	if space >= 0 {
		r.add("method", method)
		r.add("path", target[:space])
		r.add("protocol", target[space+1:])
	}
	size, rest := cutColumn(afterStatus)
	if isUsual := isCommonStatus(status) && (isNumber(size) || size == "-"); !isUsual {
		if earlier := earlierStatus(before); earlier != "" && (isCommonStatus(earlier) || !isStatus(status)) {
			status, size, rest = earlier, status, afterStatus
			if !strings.HasPrefix(skipBlank(rest), `"`) { // Only the referer after it shows that the number is the size.
				size = ""
			}
		}
	}
	if !isStatus(status) {
		return true
	}
	r.add("status", status)
	if isNumber(size) {
		r.add("bytes", size)
	}
	referer, rest, _ := cutQuoted(skipBlank(rest))
	agent, rest, both := cutQuoted(skipBlank(rest))
	if both {
		r.addUnlessDash("referer", referer)
		r.addUnlessDash("user_agent", agent)
	}
	r.readLastPairs(rest)
	return true
}

// requestIn returns the parts of an access log's line, and its status or "".
func requestIn(text string) (parts []line.Field, status string) {
	r := Reader{arena: new(scan.Arena)}
	r.readRequest(text)
	for _, f := range r.line.Fields {
		if f.Name == "status" && isStatus(f.Value) {
			return r.line.Fields, f.Value
		}
	}
	return r.line.Fields, ""
}

// readBareRequest reads a request with no quotes, as application servers write
// it. Its status follows the path, or else the protocol: "GET /a 200".
func (r *Reader) readBareRequest(text string) {
	if strings.IndexByte(text, '/') < 0 { // This is far quicker than the search below, in a line full of spaces.
		return
	}
	slash := strings.Index(text, " /")
	if slash < 0 {
		return
	}
	_, method := cutLastWord(text[:slash])
	if !slices.Contains(methods, method) {
		return
	}
	path, rest := cutWord(text[slash:])
	status, _ := cutWord(rest)
	if _, versioned, found := strings.Cut(rest, "HTTP/"); found && !isStatus(status) {
		_, rest = cutWord(versioned)
		status, _ = cutWord(rest)
		status = strings.TrimSuffix(status, ")")
	}
	if isStatus(status) {
		r.add("method", method)
		r.add("path", path)
		r.add("status", status)
	}
}

// readRequestColumn reads columns between bars, if the last is a request and just one is a status: `| 500 | 1ms | GET "/a"`.
func (r *Reader) readRequestColumn(text string) {
	if strings.IndexByte(text, '|') < 0 {
		return
	}
	bar := strings.LastIndexByte(text, '|')
	method, rest := cutWord(text[bar+1:])
	path, rest := cutWord(rest)
	if !slices.Contains(methods, method) || !strings.HasPrefix(path, `"/`) || strings.TrimSpace(rest) != "" {
		return
	}
	path = strings.Trim(path, `"`)
	status, statuses := "", 0
	for column := range strings.SplitSeq(text[:bar], "|") {
		column = strings.TrimSpace(column)
		if isStatus(column) {
			status, statuses = column, statuses+1
		}
	}
	if statuses == 1 {
		r.add("method", method)
		r.add("path", path)
		r.add("status", status)
	}
}

var methods = []string{"GET", "POST", "PUT", "DELETE", "HEAD", "PATCH", "OPTIONS"}

// findRequest returns the index of the quote that opens a request, or -1.
// What a client sent in place of a request counts if it follows the time.
func findRequest(text string) int {
	version := strings.Index(text, " HTTP/")
	open := strings.Index(text, `] "`)
	if open >= 0 && (version < 0 || open < version) && strings.Contains(text[:open], " - ") {
		if column, _ := cutColumn(text[open+len("] "):]); version < 0 || !isStatus(column) {
			return open + len("] ")
		}
	}
	if version < 0 {
		return -1
	}
	open = strings.LastIndexByte(text[:version], '"')
	method, _, _ := strings.Cut(text[open+1:], " ")
	if open < 0 || method == "" || strings.Trim(method, "ABCDEFGHIJKLMNOPQRSTUVWXYZ") != "" {
		return -1
	}
	return open
}

// readClient reads the "client - user " that stands before a bracketed time.
func (r *Reader) readClient(before string) {
	end := strings.LastIndex(before, " [")
	if end < 0 {
		return
	}
	rest, user := cutLastWord(before[:end])
	rest, identity := cutLastWord(rest)
	_, client := cutLastWord(rest)
	if identity == "-" && client != "" {
		r.addUnlessDash("client_ip", client)
		r.addUnlessDash("user", user)
	}
}

// earlierStatus returns the status that some servers and proxies write before the request,
// straight after their timings or the bracketed time, or "".
func earlierStatus(before string) string {
	previous := ""
	for word := range strings.FieldsSeq(before) {
		isUser := previous == "-" && strings.HasPrefix(before[scan.OffsetIn(before, word)+len(word):], " [")
		if isStatus(word) && !isUser && previous != "" && !isNumber(previous) && strings.Trim(previous, "0123456789./+-") == "" {
			return word
		}
		previous = word
	}
	before = strings.TrimRight(before, " \t")
	last := strings.Trim(previous, `"`)
	if isStatus(last) && strings.HasSuffix(strings.TrimRight(strings.TrimSuffix(before, previous), " \t"), "]") {
		return last
	}
	return ""
}

func (r *Reader) addUnlessDash(name, value string) {
	if value != "-" && value != "" {
		r.add(name, value)
	}
}

// cutQuoted reads a quoted column. Its escapes stay as they were written. A
// line that was cut short may lack the closing quote.
func cutQuoted(text string) (value, rest string, ok bool) {
	if !strings.HasPrefix(text, `"`) {
		return "", text, false
	}
	for end := 1; ; end++ {
		n := strings.IndexByte(text[end:], '"')
		if n < 0 {
			return text[1:], "", true
		}
		end += n
		if backslashes := end - len(strings.TrimRight(text[:end], `\`)); backslashes%2 == 0 {
			return text[1:end], text[end+1:], true
		}
	}
}

func cutWord(text string) (word, rest string) {
	text = skipBlank(text)
	for i := range len(text) {
		if text[i] == ' ' || text[i] == '\t' {
			return text[:i], text[i+1:]
		}
	}
	return text, ""
}

// cutColumn is cutWord for a number that may be in quotes.
func cutColumn(text string) (word, rest string) {
	word, rest = cutWord(text)
	if len(word) > len(`""`) && word[0] == '"' && word[len(word)-1] == '"' && isNumber(word[1:len(word)-1]) {
		word = word[1 : len(word)-1]
	}
	return word, rest
}

func cutLastWord(text string) (rest, word string) {
	space := strings.LastIndexByte(text, ' ')
	return text[:max(space, 0)], text[space+1:]
}

func isStatus(word string) bool {
	return len(word) == 3 && word[0] >= '1' && word[0] <= '5' && isNumber(word)
}

// isCommonStatus tells a status from most sizes and durations of three digits. 499 is nginx's.
func isCommonStatus(word string) bool {
	return isStatus(word) && (word == "499" || http.StatusText(int(word[0]-'0')*100+int(word[1]-'0')*10+int(word[2]-'0')) != "")
}

func isNumber(word string) bool {
	for _, c := range []byte(word) {
		if !isDigit(c) {
			return false
		}
	}
	return word != ""
}
