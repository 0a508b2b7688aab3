//! The status, kept on a terminal's screen.

use std::io;
use std::sync::mpsc;
use std::time::Duration;

use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use ratatui::layout::{Constraint, Layout};
use ratatui::style::{Color, Stylize};
use ratatui::text::Line;
use ratatui::widgets::{Block, Padding, Paragraph, Wrap};
use ratatui::{DefaultTerminal, Frame};

use crate::{Health, Text};

const REFRESH: Duration = Duration::from_secs(1);
const KEY_POLL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct View {
    /// It stays when the job goes, since that is when it is wanted most.
    text: Option<Text>,
    trouble: Option<String>,
    /// The first problem on the screen.
    first: usize,
}

/// Shows what `look` finds, again and again, until the user quits.
pub fn watch(look: impl Fn() -> io::Result<Text> + Send + 'static) -> io::Result<()> {
    // A silent rank makes a survey take a second, which must not hold up the keys.
    let (sender, findings) = mpsc::channel();
    std::thread::spawn(move || {
        while sender.send(look()).is_ok() {
            std::thread::sleep(REFRESH);
        }
    });
    let ending = View::default().run(&mut ratatui::try_init()?, &findings);
    ratatui::restore();
    ending
}

impl View {
    fn run(
        &mut self,
        terminal: &mut DefaultTerminal,
        findings: &mpsc::Receiver<io::Result<Text>>,
    ) -> io::Result<()> {
        loop {
            match findings.try_iter().last() {
                Some(Ok(text)) => (self.text, self.trouble) = (Some(text), None),
                Some(Err(error)) => self.trouble = Some(error.to_string()),
                None => {}
            }
            let problems = self.text.as_ref().map_or(0, |text| text.problems.len());
            self.first = self.first.min(problems.saturating_sub(1));
            terminal.draw(|frame| self.draw(frame))?;
            if event::poll(KEY_POLL)?
                && let Event::Key(key) = event::read()?
            {
                match key.code {
                    KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
                    KeyCode::Char('c') if key.modifiers.contains(KeyModifiers::CONTROL) => {
                        return Ok(());
                    }
                    KeyCode::Down | KeyCode::Char('j') => self.first += 1,
                    KeyCode::Up | KeyCode::Char('k') => self.first = self.first.saturating_sub(1),
                    _ => {}
                }
            }
        }
    }

    fn draw(&self, frame: &mut Frame<'_>) {
        let footer_lines = self.text.as_ref().map_or(0, |it| it.footer.len());
        let footer_lines = footer_lines.min((frame.area().height / 2).into()) as u16;
        let heights =
            [Constraint::Length(1), Constraint::Fill(1), Constraint::Length(footer_lines)];
        let [top, middle, bottom] = Layout::vertical(heights).areas(frame.area());
        let (title, colour) = match (&self.trouble, &self.text) {
            (Some(trouble), _) => (&trouble[..], Color::Gray),
            (_, None) => ("looking for the job", Color::Gray),
            (_, Some(text)) => (&text.title[..], colour_of(text.health)),
        };
        frame.render_widget(Line::from(format!(" {title}")).bold().black().bg(colour), top);
        let Some(text) = &self.text else { return };
        let heading = if self.trouble.is_some() { "Problems when last seen" } else { "Problems" };
        let block = Block::bordered()
            .title(format!(" {heading}: {} ", text.problems.len()))
            .title_bottom(Line::from(" ↑↓ scroll · q quit ").right_aligned())
            .padding(Padding::horizontal(1));
        let problems =
            Paragraph::new(self.lines(text, middle.height.into())).wrap(Wrap { trim: false });
        frame.render_widget(problems.block(block), middle);
        let footer = Vec::from_iter(text.footer.iter().map(|line| Line::from(format!(" {line}"))));
        frame.render_widget(Paragraph::new(footer), bottom);
    }

    fn lines<'a>(&self, text: &'a Text, most: usize) -> Vec<Line<'a>> {
        let mut lines = Vec::new();
        for problem in text.problems.iter().skip(self.first).take(most) {
            let colour = if problem.is_severe { Color::Red } else { Color::Yellow };
            lines.push(Line::from(&problem.headline[..]).bold().fg(colour));
            for (label, detail) in &problem.details {
                lines.push(Line::from(vec![format!("  {label:8} ").dim(), detail.into()]));
            }
            lines.push(Line::default());
        }
        lines
    }
}

fn colour_of(health: Health) -> Color {
    match health {
        Health::Healthy => Color::Green,
        Health::Starting | Health::Degraded => Color::Yellow,
        Health::Blocked | Health::Recovering => Color::Red,
    }
}
