// Package mechanismtest shows that the scripted tests of package simulation fail
// without the mechanisms that they cover.
package mechanismtest
