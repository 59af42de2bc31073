"""What the HTML pages of the report and the planner share."""

import jinja2


def format_signature(kind: str) -> str:
    """Return the start of every page of this `kind`, by which a command recognises its own."""
    return f"<!DOCTYPE html>\n<!-- tideover {kind} -->\n"


def create_environment(package: str) -> jinja2.Environment:
    """Return an environment with the templates of `package` and the shared ones."""
    return jinja2.Environment(
        loader=jinja2.ChoiceLoader([jinja2.PackageLoader(name) for name in (package, __package__)]),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
