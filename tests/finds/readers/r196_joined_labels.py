"""R196: the second of two joined tables is labelled from the first one's column."""

from lib import CONTROL, try_labels

second = "#,IP,Name,Owner\n1,10.0.0.2,db,sales\n" if CONTROL else "#,IP,Owner,Name\n1,10.0.0.2,sales,db\n"
try_labels([("#,IP,Name,Owner\n1,10.0.0.1,web,ops\n" + second, ["web", "db"])])
