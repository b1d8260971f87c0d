package settings

import (
	"regexp"
	"strings"
)

var (
	userinfoPattern = regexp.MustCompile(`[^\s"=]*:[^\s"]*@`)
	urlPattern      = regexp.MustCompile(`([a-zA-Z]+://)([^\s"/?#]*)([^\s"]*)`)
	hostPortPattern = regexp.MustCompile(`^([\w.-]*|\[[\w:.%]+\])(:\d*)?[:,)]?$`)
	apiPathPattern  = regexp.MustCompile(`^/v1/(status|duties|events|reload|validators)\b`)
)

// RedactURLs removes whatever can be a credential from the URLs in message: the user information, and the path and
// query unless they are those of dutyd's API. A URL reaches any message if it is given to the wrong flag, and the
// message can cut it off before its @.
func RedactURLs(message string) string {
	message = urlPattern.ReplaceAllStringFunc(message, func(url string) string {
		parts := urlPattern.FindStringSubmatch(url)
		switch scheme, host, path := parts[1], parts[2], parts[3]; {
		case strings.Contains(url, "@") || (!hostPortPattern.MatchString(host) && host != "HOST[:PORT]"):
			return scheme + "[redacted]"
		case len(path) > 1 && !apiPathPattern.MatchString(path):
			return scheme + host + "/[redacted]"
		}
		return url
	})
	return userinfoPattern.ReplaceAllString(message, "[redacted]@")
}
