import sys

from tideover.cli import resume_command


def test_text_of_pre_and_post_is_hidden(monkeypatch):
    words = ["tideover", "run", "--pre", "fetch secret", "--post=send secret", "a.py"]
    monkeypatch.setattr(sys, "argv", words)
    monkeypatch.setattr(resume_command, "list_option_variables", lambda: {"TIDEOVER_POST"})
    monkeypatch.setenv("TIDEOVER_POST", "send secret")

    command = resume_command.format_resume_command(1)

    assert "&& tideover run --pre COMMAND --post COMMAND a.py" in command
