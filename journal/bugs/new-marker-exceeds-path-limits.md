# A template with a deep stored-only field could create no index

**Found by** the search fixer, in a comparison of templates with `dd3df4c`. With a stored-only field or its descendant at depth 20, the template was
accepted, and the first write to its index got 400. It is a regression of the [marker](new-stored-only-fields.md).

**Cause.** `nest_dotted_names` applied the limits of a path's depth and length to the marker and its names.

**Fix.** The marker itself is exempt, and loses its names if one exceeds a limit. Exempting the names too would leave the paths that a search lists unbounded.

**Test.** `marker_is_exempt_from_the_limits_of_a_path`.

**Cost.** In such a mapping, each pattern that [may match a descendant](new-wildcard-misses-nested-child.md) is a 400.
