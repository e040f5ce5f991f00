package template

import (
	"strings"
	"unicode/utf8"
)

// addID adds a word that has an ID among its parts. The other parts mostly belong to that ID, as in web-17. But it keeps
// those that say what happened, and the plain words that end a name, since a name's last parts are its most specific.
//
//	web-17              <#>
//	s3.upload.reset     <#>.upload.reset
//	login_failed_2fa    <#>_failed_<#>
//	s3UploadFailed      <#>Failed
func (w *writer) addID(word string) {
	ending := plainEnding(word)
	masked := false // the last part was
	for at := 0; at < len(word) && (at == 0 || len(w.text)-w.start < cutBytes); {
		start := at
		for start < len(word) && classes[word[start]] == joiner {
			start++
		}
		end := start
		for end < len(word) && classes[word[end]] != joiner {
			end++
		}
		part := word[start:end]
		kept := start >= ending || isPlain(part) && !isHexWord(part) && saysWhatHappened(part)
		switch {
		case kept:
			w.text = append(w.text, word[at:end]...)
			w.words++
		case at == 0:
			w.addVariable()
		case !masked:
			w.text = append(append(w.text, word[at:start]...), Variable...)
			w.variableEnd = len(w.text)
		}
		at, masked = end, !kept
		if masked {
			masked = !w.endWithFailureIn(part)
		}
	}
}

// endWithFailureIn adds the word of failure in a part that has just been masked, and reports whether it had one.
func (w *writer) endWithFailureIn(part string) bool {
	start, end := lastCamelFailure(part)
	if start == end || !strings.ContainsAny(part, "0123456789") {
		return false
	}
	w.text = append(w.text, part[start:end]...)
	return true
}

// plainEnding returns where the plain words that end a word begin, or its length. An address of e-mail has none.
func plainEnding(word string) (ending int) {
	ending = len(word)
	for end := len(word); end > 0; {
		start := end
		for start > 0 && classes[word[start-1]] != joiner {
			start--
		}
		if part := word[start:end]; !isPlain(part) || !looksLikeWord(part) && !saysWhatHappened(part) {
			break
		}
		for ending, end = start, start; end > 0 && classes[word[end-1]] == joiner; {
			end--
		}
	}
	if ending < len(word) && strings.Contains(word, "@") {
		return len(word)
	}
	return ending
}

// isPlain reports whether a part is ASCII letters that would stay as they are if they stood alone.
func isPlain(part string) bool {
	var class uint8
	for _, c := range []byte(part) {
		if c >= utf8.RuneSelf || classes[c] == digit {
			return false
		}
		class |= classes[c]
	}
	return !isIDPart(class, part) && !isVariable(part)
}

// looksLikeWord tells a word from most random letters, such as those that end the name of a pod.
func looksLikeWord(part string) bool {
	const shortest = 3
	return len(part) >= shortest && strings.ContainsAny(part, "aeiouAEIOU")
}
