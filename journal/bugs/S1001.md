# S1001: a crowd of readers collapses the control nodes
