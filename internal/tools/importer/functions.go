package importer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// warnOfFunctions names the source's libraries. They are not copied: all of a cluster's users share its functions,
// and code may name keys that the import rewrites.
func (o *Options) warnOfFunctions(ctx context.Context, src *source) {
	const remedy = "Get the code with FUNCTION LIST WITHCODE, and send it to Picket with FUNCTION LOAD before clients switch."
	names := map[string]bool{}
	for _, s := range src.shards {
		libraries, err := s.do(ctx, "FUNCTION", "LIST").ToArray()
		if err != nil && !strings.Contains(err.Error(), "unknown command") {
			o.Notice(fmt.Sprintf("Functions are not imported, and the source did not list its own (%.200q). %s", err.Error(), remedy))
			return
		}
		for _, library := range libraries {
			fields, _ := library.AsMap()
			field := fields["library_name"]
			name, _ := field.ToString()
			names[name] = true
		}
	}
	if len(names) > 0 {
		o.Notice(fmt.Sprintf("Functions are not imported, and the source has the libraries %q. %s", slices.Sorted(maps.Keys(names)), remedy))
	}
}
