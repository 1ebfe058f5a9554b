"""What a coordinator knows during one term, and the rules that change it."""
