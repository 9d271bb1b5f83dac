package server

import "github.com/tallow-arcade/picket/internal/server/functions"

// Functions returns the node's access to the cluster's libraries.
func (s *Server) Functions() *functions.Store { return s.commands.Functions }
