package history

// FeedStart is the cursor with which a reader of the feed begins.
const FeedStart = "$"

// Changes returns the Args of a request for a page of the feed. Its Result is the next cursor, and then the items of each [Changed].
//
// A reader begins at FeedStart, goes on from each page's cursor, and has all its pages recorded. One that is Final and empty is the end of the feed.
func Changes(key, cursor string) []string { return []string{"CHANGES", key, cursor} }

// ChangeItems is how many items a change has.
const ChangeItems = 4

// Changed returns the items of a change. The value is Nil unless a string has been set.
func Changed(kind, key string, value Item, version int64) []Item {
	return []Item{{Type: BulkType, Text: kind}, {Type: BulkType, Text: key}, value, Int(version)}
}
