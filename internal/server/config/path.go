package config

import (
	"fmt"
	"regexp"
)

// urlPattern matches a scheme of RFC 3986 and a slash. One slash is enough,
// because file:/x is a URL and because cleaning a path turns s3://x into s3:/x.
var urlPattern = regexp.MustCompile(`^\s*[A-Za-z][A-Za-z0-9+.-]*:/`)

// CheckLocalPath returns an error if path is a URL, which the operating system
// would take for a relative path.
func CheckLocalPath(path string) error {
	if urlPattern.MatchString(path) {
		return fmt.Errorf("is the URL %q, expected a local path; begin with ./ if it is one", path)
	}
	return nil
}
